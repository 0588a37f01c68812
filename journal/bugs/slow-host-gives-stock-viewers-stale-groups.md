# A slow host gives stock viewers stale groups

**Found by** [the restored tests of overload](tests-of-overload-hid-breaches.md), in virtual time.

**How it showed.** On a host that lost 68% of its speed, and in a flood of newcomers, stock viewers on TLS got groups up to 4.5 s old (P3). A site of four with 500 stock viewers showed it in both seeds, 12 times in one.

**Cause.** An end that had been sent by its expiry had one more round trip to be acknowledged. That was the kernel's estimate, which a queue of *incoming* packets had swollen to 0.9 s. The end had been dropped, and TCP sent it again meanwhile.
The first guess was that the relay's timer ran late. It was under 10 ms late.

**Fix.** A stock viewer's end must be acknowledged by its expiry, or a round trip after it was written if that is later, or the connection is aborted (`qmux/expiry.go`). While packets are being lost, only twice the least round trip counts. At first that held for every connection, and an independent test saw 17 of 18 viewers cut off when their round trip rose with no loss. Libraries check ages themselves, and keep the longer wait.

**Cost.** A stock viewer who is losing packets, and whose acknowledgements are held up, loses its connection, though the group may have come in time.

**The last moment.** An end that is written just before its expiry still gets two least round trips and 50 ms for its answer. Behind a card that dropped packets, on lines of 80 ms, repairs in that time were up to 79 ms late, in eight seeds of eight.
The relay brought those repairs on itself: it sent pings behind a late end, so that TCP would find a loss within a round trip. It now does so only if the repair would be in time (`cursor/deadline.go`). An end that goes alone is sent again only after a timeout, and the abort comes first. 30 runs of 30 then held.
At first the pings stopped two round trips before the expiry. That gave up repairs which were in time, and a viewer on a line of 200 ms was disconnected. Now they stop at a round trip and a quarter, with a margin, and an end that has had time for one repair gets no grace.
The margin was not measured, and [is gone](one-lost-packet-costs-a-stock-viewer-a-group.md). Without it, the seed that CI runs of `lines/early-fault` took another course, in which loss alone cost one viewer a group, as it does in about one seed in ten.
Writing no end so late cured it, but failed four tests of slow lines. Doing so only after a loss passed those, and was undone too: an independent test showed that it left viewers on modest lines dark for good.

**Two tracks.** Another track's packets could reveal the loss as the pings did: with two tracks, 1 or 2 of about 200 groups were stale, in four runs of four at 80 and 200 ms, and none at 30 ms.
An end that is lost looks like one on its way until the kernel resends it. See the last section.

**Tests.** `TestASwollenRoundTripGivesTCPNoTimeToResendAStaleEnd`, in `internal/transport/qmux`, and `TestARelayThatDropsPacketsGivesStockViewersNoStaleGroup`, in `internal/check/world`. No other test of overload there lets a breach of P3 by any more.

**On a slow host again.** One run of `TestARelayWhoseHostSlowsDownHarmsNobody` gave a stock viewer a group at 4.55 s. The likely cause is that a connection shows its first loss only by sending the bytes again, and until then has its swollen round trip.
The relay knows sooner, from its machine's count of drops. In a trial, every stock connection counted as losing for 2 s after those, and its ends expired up to 300 ms early.

These are from `slow-host.yaml` cut to four relays and 2,200 viewers, 30% of them stock, with 66% of one host taken over 10 s.

| | Seeds with a stale group | The oldest |
|---|---|---|
| Before | 4 of 8 | 4.89 s |
| Counting as losing, alone | 1 of 4 | 4.11 s |
| With 300 ms, after any drop | 0 of 8 | |
| With 300 ms or half the time left, after an overflow | 1 of the 5 that had ever had one | 4.28 s |

The third would disconnect a joiner whose first group is old, on any machine that drops a packet now and then. The last left more stock viewers dark: with 68% taken in 12 s it breached P4 13 times, where the test knows of at most 5. None was kept.

## A late end goes alone

**Cause.** A trace of every packet showed that each stale group was sent again while its end had grace, that is, after its expiry and before its acknowledgement was due. The relay can't know that an end is lost, but it does know what makes TCP resend.

| What let TCP resend | Fix |
|---|---|
| A later packet arrived: another track's, the next group's or a ping | Nothing is sent behind such an end until it is acknowledged, or the answer would come after the abort (`qmux/hush.go`). That is about 60 ms. |
| The end itself showed that an earlier packet was lost | On a connection that is losing, it waits until all before it is acknowledged. Ends that are ready together share one packet. |
| The grace followed the variance, and outlasted TCP's probe of the tail | It is fixed when the end is written, and lasts for twice the mean round trip at most. |
| Two ends shared an entry, and the first got the second's grace | They share none if either has grace. |
| The expiry allowed for a round trip that had been read up to 5 s earlier | It is read again (`send/held.go`). |

| Seeds with a stale group at a stock viewer | Before | After |
|---|---|---|
| Two tracks at 30, 80 and 200 ms, of 30 each | 7, 20, 26 | 0, 0, 0 |
| The slow host with four relays | 1 of 4 (4 of 8 earlier) | 0 of 10 |

Without the second and fourth rows, 7 of 12 seeds at 80 and 200 ms still had one. The other rows were not measured apart. All of this is in virtual time.

**Cost.** Two more `getsockopt` calls for each group of a stock viewer on TCP. On eight lines of 1.2 to 1.9 times the bitrate, with eight seeds each, viewers of one track missed 2.6% of their groups (2.8% before), and viewers of two 10.3% (9.0%).
The worst is a joiner with two tracks at 200 ms, which starts one or two groups later, since the losses of its slow start count. Counting only the losses during the group did not help that, and let 1 stale group through in 60 seeds. Nor did it help to let ends go before padding.

**Open.** Until a connection has shown a loss, a late end does not wait for another track's packets, and the loss of one of those can make it stale. Waiting always would cost that group every time on a line that is merely tight.
A library has the longer wait, so an overloaded relay can put a stale group on its wire, where the library drops it. The judge counts that, and did in 2 of those 10 seeds, by up to 1.3 s.

**Tests.** `TestARelayThatDropsPacketsGivesStockViewersNoStaleGroup` has lost its mark. `TestNothingFollowsALateEndUntilItsLossCouldNoLongerBeRepaired` and `TestAStockViewersGraceEndsBeforeTCPResendsUnasked` are in `internal/transport/qmux`.

What is open has two marked tests in `internal/check/world`. In `TestALossAtTheEndOfItsBudgetGivesAStockViewerNoStaleGroup`, 2 seeds of 12 gave stock viewers of two tracks a group 15 ms over a budget of 2.6 s, at 200 ms and 0.5% loss.
`TestARelayThatDropsPacketsPutsNoStaleGroupOnALibrarysWire` shows the library's case, as 21 runs of 24 did.

**Two tracks at 200 ms are marked again.** An unrelated change moved the simulated network's random numbers, and CI's first seed gave four stale groups, the first by 152 ms. On 60 seeds, c47ae07b fails 5 and this build 4, so those 30 seeds had been lucky.
Two more cures were tried, and the same four seeds failed with each: a late end waits for other packets on any connection that has ever lost one, and such a connection also gets the shorter grace. The case is not traced on the wire.
