# `Publisher.Close` gives up after a second, and loses the last group

**Found by** a tester of the client libraries.

**How it showed.** The line was out for 1.3 s as a source finished. `Close` dropped the connection with 20 s left in its context, and viewers got `unavailable`, not `ended`.

**Cause.** With no relay answering, `Close` waited only 1 s. And a connection made during `Close` announced the end before the mesh could ask it for the last group.

**Fix.** It goes on for 10 s, or until its context is done. A connection that follows another waits 600 ms for subscriptions before it announces the end.

**Test.** `TestCloseWaitsOutAnOutageOfTheLine` and `TestCloseGivesTheNextRelayTimeToAskForTheLastGroup`, in `client`.

**Cost.** With no relay to be reached, `Close` takes 10 s to fail, and `hitless publish` 5 s. A new connection is still sent only the groups of the last 1.5 s.
