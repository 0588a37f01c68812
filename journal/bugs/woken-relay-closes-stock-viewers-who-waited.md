# A relay that wakes closes its stock viewers on QUIC, though they have waited

**Found by** [an independent check](../independent-check.md).

**How it showed.** After a pause of 6 s, dcde4000 closed all of 20 clients that were still there, with `timeout`.

**Cause.** `Server.woke` took a pause of the idle timeout, 5 s, for proof that they had gone. But a client's keep-alive starts its timeout afresh, so it can wait for twice that. The connection's own idle timer could also fire before the socket was read.

**Fix.** After a pause of under 10 s the relay asks each, once the packets from before have been read, and closes those that don't answer. An idle timer that fires over 1 s late asks first too. All 20 then stayed.

**Tests.** `TestAStockViewerThatHasWaitedOutAPauseIsNotClosed`, `TestAStockViewerThatHasGoneInAPauseIsClosedBeforeItsIdleTimeout` and `TestAClientIsAskedBeforeItIsForgottenForOurOwnPause`.

**Cost.** After such a pause, those who have gone keep their seats for 2 s more.
