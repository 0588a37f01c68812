# A relay that is out of files stops answering its peers

**Found by** a tester of crowded relays.

**How it showed.** An edge had 2,048 files, and 3,400 more viewers kept asking. Its link was reset, and the peer could not link again for 26 s. All its viewers were dark.

**Cause.** The accept loop took every free file before any hello was read, and then slept for 200 ms. So it answered about 200 connections a second,
and every dial timed out in the kernel's queue.

**Fix.** It sleeps for 1 ms, since those just accepted give their files back as soon as they are refused. It also closes [an idle connection](idle-http-connections-keep-viewers-and-sources-out.md).

**Test.** `TestFloodAtARelayThatIsOutOfFilesIsReportedAndHoldsUpNoSource` in test/e2e puts a source behind 3,000 connections. With the long sleep it gets in after 50 s.

**Cost.** A relay with no file at all tries a thousand times a second.
