# A slow relay is left late, and the leaving fills its port

**Found by** `TestARelayWhoseHostSlowsDownHarmsNobody`. Its case `68-in-12s` skipped 42 viewers after unrelated changes, where its mark allows 30, and other seeds skipped under 15.

**Cause.** That seed's slow relay has 640 viewers, and the next two seeds' about 570. A trace of its room and of its packets showed four faults.

1. **The call came a burst late.** The relay's queue had overflowed for 3 s, and it had read 1.4 s of stolen time. That counts only beside a burst whose strain is over 1.11, and the last had 1.09. So neighbours called its viewers in the middle of the next burst. Any change could tip that figure.
2. **The brake stuck.** A relay stops glancing at its port below 200 viewers, and kept its last pace for 2 s. Once the call had emptied it, the rest were sent a tenth of the rate, with no drops.
3. **An abort sent a FIN before its reset.** The relay answered the FIN, and the answer drew another reset. So each viewer who left cost four packets or more, not one, and the relay learnt of the leaving 0.6 s late.
4. **Too many stayed.** They had 60% of the speed that was left, while the host was still slowing and the departures took the port.

**Fix.** An overflow vouches for stolen time as a slow burst does (`room/backlog.go`). Glances go on until the brake is off (`admit/glance.go`). An abort closes the socket first (`qmux/abort.go`). Those who stay get 35%.

Each row adds to those above. The figures are viewers who skipped, in one run each. Seeds 2, 3 and 5 end before the scenario's crash.

| | 68%, seed 0 | Seed 2 | Seed 3 | Seed 5 | 66%, seed 0 |
|---|---|---|---|---|---|
| Before | 42 | | | | |
| An earlier call | 23 | 7 | 18 | 11 | 17 |
| The brake comes off | 17 | 7 | 19 | 14 | 14 |
| No FIN | 12 | 1 | 4 | 7 | 3 |
| Fewer stay | 6 | 0 | 4 | 0 | 2 |

Seeds 1 to 3 of the whole scenario, with all four changes, skipped 0, 3 and 0, and a host that halves at once 1.

**Tests.** `TestStolenTimeCountsBeforeABurstIsLateIfTheMachineDropsPackets` in `internal/core/room`, `TestTheBrakeComesOffWhenMostOfACrowdHasLeft` in `internal/session/send`, and `TestAnAbortSendsOnlyAReset` in `internal/transport/qmux`.

**Cost.** A call takes at least 77% of a relay's viewers, where it took 60%, so its neighbours carry more until the load evens out. None of this has run on real machines. [Some harm is left](slowed-relay-harms-viewers-before-it-has-shed-them.md), mostly to stock viewers.
