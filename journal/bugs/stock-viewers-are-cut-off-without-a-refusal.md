# Stock viewers are cut off without a refusal by a relay that is out of files

**Found by** a rerun of the drill for [the peers of such a relay](a-relay-that-is-out-of-files-stops-answering-its-peers.md).

**How it showed.** An edge had 2,048 files, and 3,400 more stock viewers kept asking. The drill found that they had neither a group nor a signal.

**Cause.** There were two. The relay closes the oldest connection that has sent no hello when it needs a file, and in a rush that one is milliseconds old: 2,200 viewers only ever saw their connections end.
The rest had the TLS alert that is a relay's refusal, which a stock player cannot tell from a lost connection.

**Fix.** The relay writes the alert before it closes such a connection.
A source may now hear it too, so a publisher tries again within 1 s after that alert, not 8.

**Test.** `TestAClientThatIsEvictedJustBeforeItsHelloHearsThatTheRelayIsBusy` in `internal/transport`, and `TestAPublisherIsBackSoonAfterItsRelayHadNoTimeForHandshakes` in `client`.

**Left open.** A stock player sees a failed handshake, not `overloaded`. Saying that takes a handshake, and this crowd dials 4,000 times a second.
The drill once recorded the alert as a refusal, and then held. A second reader undid that: its judge takes a stock viewer's refusal for a signal, and P4 allows no bare disconnect as one.
`TestARelayThatIsOutOfFilesTellsEveryStockViewerSo` in `test/e2e` is expected to fail.

**No fix is possible while such a rush lasts.** `overloaded` can only be said inside TLS, at about 1 ms of a core for each dial, and these viewers dial 6,700 times a second at one core.
The excess must be dropped without a handshake, or wait. The relay has no files to hold it, so it would wait in the kernel's queue, where a peer's dial looks like any other and waits behind it.

That was tried, with a pause of 2 ms after each accept once 96% of the files were open. In the drill the peer never linked again, and all 1,990 admitted viewers stayed dark; without the pause they played on.
The marked test still failed. More open files are the remedy: a relay that is full for any other reason says `overloaded`.
