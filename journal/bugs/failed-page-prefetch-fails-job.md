# A failed prefetch of one page failed the job, and could kill the rank

Case: `failed-page-prefetch-fails-job`. Status: fixed.

**Found by** an independent tester (a model), with a changed file and with stalled storage (`stalled-page-prefetch-fails-job`).

**How it showed.** A rank announced single pages with `POSIX_FADV_WILLNEED`, and opened other files meanwhile. None of its calls failed, but it was killed, or the job exited 1.

**Cause.** A read-ahead of one page looks like a read that is waited for, so the guard looks at the caller. It took a sleep in any request for a wait for this one, and its looks were at different calls.

**Fix.** The looks count only if the thread has not gone to sleep anew between them, and a thread that keeps doing so waits for nothing. A call that asks only for names or attributes waits for no page of a file that is not mapped. An open for writing may, since an overlay copies the file.

**What failed.** The first attempt, which was not committed, compared the call before and after. The script still failed in three runs of three: Python makes the same `ioctl`, with the same arguments, for each file that it opens.
The second, also not committed, spared `close` too. A 32-bit `read` has that number, and was then cut short in silence.

**What is left.** The error still counts if the process has the file mapped, or `/proc` hides it, and the thread stays in one other request.

**Test.** `TestWhichErrorsFailAJob/a_page_ahead,_stats`.
