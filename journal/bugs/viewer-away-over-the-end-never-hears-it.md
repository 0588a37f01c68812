# A viewer who was away over the end never hears of it

**Found by** independent tests of the core and of the clients, with real processes.

**How it showed.** The line of `hitless watch` was down for 8 s, or its relay was paused for 12 s, while the only source finished. It got `unavailable`, and never exited.

**Cause.** A relay gave `ended` only to requests made within 4 s of the end. It could not tell a viewer who returns from one who waits for the next programme, since a library names no start group after `unavailable`.

**Fix.** Both libraries name the end group 2^53 - 2 once they have had a part of the programme. Older relays take that for a group that is never reached. Such a request, or one with a start group, gets `ended` for as long as the [last word](../last-words.md)s are kept and no relay is missing.

**Tests.** `TestARelayKnowsOfAnEndThatItMissedForViewersWhoReturn` in `internal/core`; `TestOnlyThoseWhoHaveBeenWatchingAreToldOfAnOldEnd` in `internal/session/fanout`; `TestOnlyAViewerWhoWasWatchingHearsOfAnEndThatItMissed` in `client`; a test in `web/test/driver.test.ts`.

**Cost.** Seven more bytes in a request. An older library still gets `unavailable`.
