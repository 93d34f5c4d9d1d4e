# A script that a job submits cannot start, if it names the job's `sys.executable`
Case: `submitted-script-names-prefix`. Group: `later`. Status: open.

**Reopened.** The case fails at ee62eeb2 and 8ed54833. No new fix has been tried. The earlier entry follows.


