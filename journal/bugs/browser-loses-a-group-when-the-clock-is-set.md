# A browser loses a group when its wall clock is set forward

**Found by** a tester of the client libraries.

**How it showed.** A step of 3 s or more cost one group, in two of four tries.

**Cause.** The step was taken for sleep, and the group was dropped as stale before the relay had been asked for its clock again.

**Fix.** A group that seems stale after a jump waits for the relay's answer to a question sent since.

**Test.** "a wall clock that is set forward costs no group, and a real sleep does", in `web/test/driver.test.ts`.

**Cost.** That group is a round trip late. One that the application has left unread is still dropped, since nothing can date it.
