# A healthy RTMP pair raised `misaligned`

**Found by** the independent recorded check.

**How it showed.** Two locked encoders with `encoders: shared` connected at different keyframes. The critical alarm stood from 20 s on.

**Cause.** Unlike shifts raised it, whatever the line-up said.

**Fix.** They don't where it says `shared`. Numbers that are apart still do.

**Tests.** `TestLockedEncodersOnRTMPRaiseNoAlarm`.
