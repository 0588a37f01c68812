# Packets that a viewer does not need

## The problem

On the test machines a relay is limited to about 70,000 packets a second, and not by its cores ([region](region.md)). In steady state the region's relays sent 360,000 a second, and their groups alone need 312,000.
So little could be saved there. A trace of every packet in a small drill showed that the waste is in what a fault sets off: moves, goodbyes and handshakes.

## Changes

Counts are from `packets_linux_test.go`, at a round trip of 2 ms, unless they say "traced". They include acknowledgements, and leave out the group.

| What | Before | After | Change |
|---|---|---|---|
| A move's three requests, up and down: TLS; QUIC | 6, 3; 5, 4 | 2, 2 at most | Both ends gather for 2 ms when a request begins or ends, and not only after the handshake. A full packet ends the wait. |
| A change of channel, the same | 12, 6; 8, 7 | 2, 2 at most | The same |
| A close on TLS, traced | 10 | 3 | The same, and the last record takes TCP's FIN along |
| A spare on TLS, in 25 s, traced | 10-12 | 3 | Go turns TCP's keep-alives on at both ends, beside QMux's pings. They are off, and a library viewer's idle timeout is 125 s, so its own questions are enough. |
| The relay's packets for 120 thin groups and 8 questions: TLS; QUIC | 504; 497 | 488 | No pings; stream credit rides with a question |
| A viewer's, for a handshake at a relay that is 80 ms behind | 10 | 6 at most | quic-go repeated its last flight after 6 ms. It now waits 100. |
| A spare's first thin group on QUIC, traced | 6 | 4 | The path's size is probed when it parks, which costs one packet then. |
| A thin group after three timeouts | 5 | 4 | Timeouts were taken for a path that had narrowed. A search whose probes were lost was never repeated, so an overload could add a fifth for good. |

## What it costs

- A move or a change of channel takes up to 4 ms longer.
- A Go viewer on TLS whose process has frozen keeps its session for up to 125 s, and not 30, unless its groups fill the socket first.
- The early probe first armed the probe timeout. On a narrow path, in a crowd, that held up the first group. A probe of the size now arms nothing.

## Not done

| Idea | Why not |
|---|---|
| Datagrams over 1,452 bytes | The test machines' MTU is 60,000, so a thin group is one packet on TCP and four on QUIC. This would halve the region's packets. But quic-go takes none larger, and no viewer on the internet would gain. [Built later](quic-order.md#changes). |
| Fewer acknowledgements of thin groups | The region's counts show about one a group already. |
| A bare ping for a spare | It saves one packet of three in 25 s, and the spare needs the relay's clock. |
