# A relay that announces short groups and sends none is not left

**Found by** the outside check, which cut the way from a browser to its relay. The relay ran out of streams, and tracks with groups of 0.5 s or less stopped for 8 s.

**Cause.** Each notice of a newer group restarted the time that the relay had to send one.

**Fix.** That time runs from the first group that is owed.

**Test.** `TestARelayThatAnnouncesShortGroupsAndSendsNoneIsLeft` in `internal/policy/move`.
