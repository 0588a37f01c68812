# Who gives way when one client holds the room

**The problem.** Admission took whoever came first. One client could open sessions that read nothing, or reconnect in a loop, until it held every seat, and everybody else was refused.
If it held most seats it was also all that the [valve](valve.md) heard, so by holding back its acknowledgements it could close the relay.

## The design

`session/admit/holders.go` adds up the seats' bitrates by address: an IPv4 address, or an IPv6 subscriber's prefix. Libraries' seats and [HLS players'](hls-seats.md) count alike.

- **Nothing happens while there is room.** An office or a carrier's NAT may fill an idle relay.
- **One viewer's share is never taken:** four sessions on each channel, or four steered players. What an address takes while it has those is *extra*. So [a recorder has none](bugs/newcomers-turn-a-recorder-out.md). Nor is [a player that is not steered](bugs/players-give-way-and-never-leave.md) extra.
- **When a viewer does not fit,** the address with most that is extra gives up its newest extra seats, if those are over a tenth of all, and it holds over eight times what the asker's address would. An address with four seats or more displaces nobody, so two crowds do not take turns.
- **For 30 s after that** the address is not believed that its viewers are movers. They would otherwise come back into the movers' reserve.
- **A listed cache or balancer** never gives way.
- **The valve asks a bystander.** While answers are outstanding and one address has over half the seats, a session from elsewhere is pinged. One timely answer disproves a shared queue.

## What was not done

| Option | Why not |
|---|---|
| A fixed limit for each address | It refuses a large NAT at an empty relay, and needs a setting. |
| Judging by who reads nothing | A client that reads and discards takes the same room. |
| Giving way by token | Viewers often share one, and a token's `seats` already bounds it. |
| Closing the oldest idle session when memory is short | Viewers who wait for a channel are idle too, and would dial again. |

These were reasoned, not measured.

## Limits

A client with many addresses, each under a tenth of the seats, is a crowd. One that reads many tracks on few sessions, or many channels, is like a wall of screens or a recorder, and keeps them. Sessions that ask for nothing hold no seat, so they do not give way, though they take memory and files.

**Tests.** `holders_test.go` and `TestSessionsThatKeepComingAndReadNothingKeepNobodyOut`.
