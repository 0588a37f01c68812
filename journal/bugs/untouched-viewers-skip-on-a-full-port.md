# On a full port, other channels' stalls make untouched viewers skip

**Found by** a tester of crowded relays.

**How it showed.** Seven channels of eight stalled at a group's end. Five of the eighth's 32 viewers skipped.

**Cause.** An untouched group's last bytes were queued at the viewer's slot, up to 1.6 s, behind the second copies. With a standby that leads, the group was stale by then.

**Fix.** A group that no fault has touched has its turn within 750 ms.

**Test.** `TestAViewerWhomNoFaultTouchesDoesNotWaitBehindTheSecondCopies`, in `internal/session/send`.

**Cost.** The last second copies are later by those last batches, so a few more touched viewers may skip the one group that P2 allows.
