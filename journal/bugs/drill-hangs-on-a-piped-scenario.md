# A drill hangs on a scenario from a pipe

**Found by** an independent test of the operator's tools.

**How it showed.** With a named pipe, a drill of 8 s was still running after 50 s. With `/dev/stdin` it failed with "the file is empty".

**Cause.** Each child process read the scenario's path again, and the parent waited for it with no deadline.

**Fix.** The file is read once, and children get its text on standard input. So an edit during the drill changes nothing either. The parent gives up five minutes after the end.

**Test.** `TestDrillReadsItsScenarioOnce` in `test/e2e`.
