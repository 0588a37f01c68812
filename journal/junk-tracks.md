# Junk track names

**Problem.** Only a source knows its tracks, so a relay must ask for any name that a viewer gives. One session could fill a channel's 64 places
with junk and keep real tracks out, and the source was asked for each name again every second. A review of the code found this.

| Option | Outcome |
|---|---|
| Allow only names in the catalog | Not built. The catalog is optional. |
| A small quota for each session | Not built. A recorder asks for a whole channel at once, and a few sessions would still fill it. |
| Evict the oldest name that has brought nothing | Not built. A burst of junk would evict a real track before its first frame. |
| Separate room for such names, where the session with most gives way | A tie refused the newcomer, so 64 sessions with a name each kept a channel's tracks out. 80 sessions filled the relay's room, after which a channel could start one track at a time. |
| Newcomers wait for a place | Not built. At 2.5 s a trial, 26 new sessions a second would keep the queue growing. |
| The same room, where the most suspect gives way | Chosen. |

Suspicion goes first by the name: one that has brought a group on any channel of this relay, or a state track's, beats any other. Then by the session: its
misses so far, and its untried names beyond a player's four. A name that has had 2.5 s counts as suspect too. Between two requests with nothing against them the
newer wins, so idle sessions keep nobody out, and each loses its clean record with its first miss.

What no rule can do is tell junk from a name that this relay has never seen work. Such a request is turned out if 64 newer ones, from 16 or more fresh sessions,
come before its first frame; for a sparse track, by any one once the room is full. Its viewer gets `unavailable` and asks again.

**At the source** each name takes two streams, and a stock publisher allows 100. One that left unknown names unanswered could be asked for nothing else. When
there is no stream, a first request now cancels those that have brought nothing for a second, and a repeated one fails.

Track info does not prove a track, since a publisher may answer for any name; a group does. A session's misses are limited to 2 a second after 64,
and a channel's source is asked again for refused names at most 32 times a second. A first request is never delayed, so first requests
still grow with the number of sessions that send junk.
