# Two receivers of a phone's feed number its groups differently

**Found by** the developer who was fixing a related bug.

**How it showed.** A feed was stamped with 8 ms of jitter, and its keyframes were half a second after each boundary. Of 34 receivers that joined at different moments, 7 counted one lower than the rest.

**Cause.** A receiver whose first two keyframes were by chance 2.002 s apart took the feed for 29.97 frames a second, and divided its times by 2.002 s.

**Fix.** That guess is made only for a track whose pictures are evenly stamped. All 34 then agree. The guess has [since gone](keyframes-on-the-clock-lose-groups-at-29.97.md).

**Test.** `TestAPairOnKeyframesThatJitterComesToAgreeAtAnyPhase` in `internal/clients/grouping`.

**Cost.** None known. A pair at 29.97 with a keyframe every 60 frames needs `--group 2.002s`, as before.
