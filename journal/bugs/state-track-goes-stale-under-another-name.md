# A track marked `State` goes stale unless the relays know its name

**Found by** a tester of the client libraries.

**How it showed.** A second viewer of such a track, 5 s after its only group, was told `unavailable`. With the name `catalog.json` it got the group.

**Cause.** Relays decide by their `state-tracks` setting, as designed, and the comment on `TrackConfig.State` did not say so.

**Fix.** The comment and `docs/playing.md` name the setting. No behaviour changed, so there is no test.
