# A new track's first groups are never sent, and `Close` returns nil

**Found by** a tester of the libraries.

**How it showed.** Viewers were waiting for `captions`. A Go source added that track and wrote a caption at once, and they missed the first one or two. One that started, wrote a group and closed sent nothing.

**Cause.** A subscription began at the group in progress, since a relay dates an undeclared group by its arrival. But a relay cannot ask before the publisher has connected, and after it has been refused a track it waits a second.

**Fix.** A track's first subscription also gets the groups that ended in the last 1.5 s, as after a move, if it comes within 1.5 s of the track's being added or the channel's being announced. `Close` waits out that time for a track that has groups and has not been asked for.

Repeating its test showed a second loss. A relay ended a finished subscription once its highest group was in, though that could have overtaken others. It now waits until 200 ms after that group began.

A tester who read this fix found such captions delivered 1.4 s old to viewers with a budget of 1 s: 15 groups in 20 starts. The publisher now states the birth of a group that ended before the first subscription, and the ingress takes it if it is earlier than its guess. None was over the budget then.

**Test.** `TestACaptionThatWasKeptForTheRelayIsAsOldAsItsSourceSays` in `internal/core/ingress`. `TestTheRelayIsToldTheAgeOfAGroupThatEndedBeforeItAsked`, `TestABurstJustBeforeTheEndArrivesWhole`, `TestAGroupThatIsFinishedWhileThePublisherConnectsIsSent`, `TestTheFirstGroupsOfATrackThatIsAddedLaterAreSent` and `TestCloseDoesNotWaitLongForATrackThatNobodyWants` in `client`.

**Cost.** At a relay of the last release, such a group of an undeclared track can be up to 1.5 s older than it is taken to be. One that ended earlier, as during a slow first connection, is still left out. `Close` can take 1.5 s longer just after a track is added.
