# A host file with "localhost" and other machines waited out the timeout
Case: `clients-localhost-in-host-file`. Section: 11. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** The other host dialled itself, and the launch failed after 2 minutes.

**Cause.** "localhost" was given to the other machines as an address.

**Fix.** In a host file that names any other machine, a loopback name or address becomes this machine's own name, for `run` and for `plan`.

**Test.** `TestAHostFileMayCallThisMachineLocalhost`, seen to fail without the fix.
