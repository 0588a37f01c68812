# A healthy RTMP pair raised `misaligned`

**Found by** the independent recorded check.

**How it showed.** Two locked encoders with `encoders: shared` connected at different keyframes. The critical alarm stood from 20 s on.

**Cause.** Unlike shifts raised it, whatever the line-up said.

**Fix.** They don't where it says `shared`. Numbers that are apart still do.

**Tests.** `TestLockedEncodersOnRTMPRaiseNoAlarm`.

## At a relay with an old mesh file

The recorded check still met it in three runs of ten, at a relay that had restarted with a file from before the line-up. Health records now carry `encoders`, like the rest of what their ingress's line-up says.

Such a pair also stated dates that differed by its skew, so one segment's date moved at a failover. With `encoders: shared` the two now agree on one origin, as receivers of one feed do. The test is `TestLockedEncodersOnRTMPGiveAPictureOneDate` in `test/feeds`.
