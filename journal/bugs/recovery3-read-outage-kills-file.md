# A file whose reads fail for 20 s, while its `stat` works, is lost to the job

Case: `recovery3-read-outage-kills-file`. Section: 10. Status: limit.

**Found by** an independent tester (a model) of the fixes of recovery, who also showed it for a blip with `--max-fetches 1`.

**How it showed.** The file gave `EIO` on every node after storage was back, though that had never served it.

**Cause.** [Failed requests count](recovery-lost-replies.md), since the root cannot tell them from lost replies. That fix stays: promise 2 wins over carrying on.

**Fix.** In part. The fetches were gone after 11 s, and now last 19 s. A rank that waits longer gets an error in any case.

**Tried and wrong.** A read past the file's end would probe without being a fetch, but a FUSE client answers that by itself. It was not built.

**A limit.** A request whose reply is lost looks like one that failed, so each must count, and a fourth would break promise 2. The script still shows it.

An independent tester (a model) agrees that it is a limit, by running the script and by reasoning.
