# A pause during an outage keeps a viewer connected to every relay (open)

**Found by** a tester who read [the fix for long lists](browser-misses-its-one-good-relay.md), in the library's model. It came with that fix, and has not been run on real processes.

**How it shows.** A channel is off the air, and a viewer's relay pauses for 4 s. With 16 relays listed, the viewer then holds 16 connections until the channel is back, and makes 1,600 requests in five minutes.
With no pause, or before that fix, it holds three and makes about 330. A crowd does the same, more slowly, so each relay can come to hold the audience of all. Lists of up to eight are as they were.

**Cause.** After a silence or a cut a viewer waits at every relay that answers. Only a group ends that, though the silent relay is back and all say that the channel has no source.

**Test.** `TestAPauseInAnOutageKeepsNoViewerAtEveryRelayOfALongList` in `internal/clients/move` is marked as expected to fail.

**Tried.** Nothing. It was not reached.
