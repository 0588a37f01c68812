# A legal duplicate packet costs a group

**Found by** an independent test against the standards.

**How it showed.** A packet of video came twice, and the copy had its own PCR, as H.222.0 asks. Both sources dropped the group.

**Cause.** Copies were compared with their PCR, so this one looked like a jump of the counter. Sections were not checked for copies at all, so one within a long cue lost the cue. So did a changed map.

**Fix.** `packet.copies` leaves the PCR out, and serves pictures, sound, sections and `hitless mend`. A cue that is half in outlasts a change of map.

**Test.** `TestACopyOfAPacketMayHaveItsOwnClock` and `TestALongCueOutlastsACopiedPacketAndANewMap` in `internal/clients/transmux`.

**Cost.** None that is known.
