# `unavailable` came just before the group that followed a shed one

**Found by** a sweep of the simulator, seed 9100006961 with `-floor`.

**How it showed.** An edge restarted behind a long link of 1.75 copies. The link shed the first group to make room for the next. Viewers had then waited 6 s, and were told `unavailable` 1.2 s before it came.

**Cause.** The last wait before that signal asked for a fresh group in the cache. Between the shed group and the next there is none.

**Fix.** A link sheds only if a group can fit, so that counts as one on its way (`bringsThroughQueue`).

**Test.** The simulator's `link-sheds-a-group-at-the-last-chance`. With `-near`, 162 of 200 seeds failed, and 2 do now.

**Cost.** On such a link the signal can come up to 1.8 s later, which is within P4.
