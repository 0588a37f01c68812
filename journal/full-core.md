# A full core, when every source dies

**Problem.** `bench/capacity 1 tls 2500 100` skipped groups in five runs of twelve, and breached P2 in two. The guess was that admission left out the links' second copies.

## Where the time goes

An edge on one core of an AMD EPYC virtual machine had about 850 viewers of 150 channels. These are milliseconds of CPU in one period of 2 s, by `perf`, in the usual runs.

| | Before the fault | From the fault |
|---|---|---|
| Sending: the cipher, the kernel, and the rest | 210, 320, 240 | 290, 430, 320 |
| Links, shards and splicers | 300 | 470 |
| Refusing the 1,100 who don't fit | 80 | 65 |
| The runtime and all else | 200 | 230 |
| **Page faults** | 0 | **170-360** |

The first 0.5 s goes to the links alone. The viewers' copies then leave at 0.7 GB/s, and the core has no rest for 3 s.

There were three causes, and the guess was the least of them.

| Cause | Change |
|---|---|
| The second copies grew the heap by 120 MB at once, and no lull came in which to collect. A new page cost up to 12 µs. The three runs that breached P2 had the most faults. | A relay that uses over a third of its cores touches 4 s of its allocations before each collection (`machine/spare.go`). Its resident memory is then always what a failover made it before. |
| A second copy is skipped if the next group could not otherwise keep P2. That went by the mean speed since the turn was queued, which included the links' half second. So hundreds were skipped 0.8 s after the fault, with a second to go. | It goes by the cores' best recent speed. |
| The links' copies were not priced. | They are half of the time that sending does not explain, which follows from the readings and a burst's speed. The half is measured: 300 ms of 580. It binds beside a standby that leads, or with few viewers a channel. |

## Results

The scenario was cut to its last two faults, with 2,000 offered. The builds alternated, two runs at a time.

| | Viewers, movers included | Groups skipped in each run | Page faults, ms |
|---|---|---|---|
| Before, on a quiet host | 695-899 | 0, 25, 0, 3, 2, 0 | 77-206 |
| After | 849-891 | 0 in all six | 0-7 |
| Before, on a host that withheld 7% to 15% of the machine | 675-839 | 0, 0, 480, 801, 0, 0 | |
| After, with 12% to 18% withheld | 659-753 | 1,468, 459, 0, 0, 0, 0 | |

In those four bad runs the core was 83% full before the fault, and there was no neighbour to take viewers. They breached P2. That is the [slowed relay](bugs/slowed-relay-harms-viewers-before-it-has-shed-them.md), and it is open.
The world's `testdata/full-core.yaml` skipped 38 groups before the last two changes, and none after. It has no page faults.
One of four fresh seeds still skipped 3 second copies for the next group's sake, by 10 ms. The final build has not been run beside c47ae07b, whose figure below is from [another machine](link-reads.md#a-full-core).

## Why a core is filled to 60%

Two limits meet there. One leaves room for cores that fall to two thirds of their speed, with a tenth more viewers. The other is the demand test: after a fault at the last frame, two groups must go in 2.5 s, which allows 63%.
A burst is no cheaper than the usual sending, since that is batched already. So dropping the first would gain at most three points of the core, or a tenth more viewers, and the runs above show that hosts do withhold so much. It stays.

**Twice c47ae07b's 835-1,051 viewers is missed.** The channels and the refusals take 29% of the core whatever the audience, which leaves 31% for viewers at 0.04% each.
For 1,900 viewers, the cipher and the kernel alone would take 59% of the core, at 0.62 ms a group. Even with nothing else to do, that is all that P2 allows.

A newcomer at a crowded, full relay is now refused without a trial of its seat. That halves the cost in `BenchmarkRefuseAmongManyChannels`, from 12 µs to 6, in one run each.

A relay that takes its links' copies can still [think itself slow](half-alive.md), since its turns wait meanwhile. No harm from that was seen.

## Packets and handshakes

Neither has a limit of its own in the demand test.

- **Packets.** A thin group still counts for a twentieth more. Without that, a fresh seed of `tunnel-twice-too-many.yaml` skipped 37 groups in place of none. A relay can't read its machine's limit, and a set `egress` has no slow start in which to find it.
- **Handshakes.** A tenth more viewers at 1.5 ms each would bind only above 5,600 viewers a core. They are rationed instead.
