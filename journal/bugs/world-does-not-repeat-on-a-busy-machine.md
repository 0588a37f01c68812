# A world does not repeat on a busy machine

**Found by** `TestDrills/faults-starved-edge`, which failed once and then passed with the same build and seed.

**How it showed.** Of 15 runs of that drill, on a loaded machine or stopped every 20 ms, 4 gave another report than the rest. Most harmed nobody, and one had 9 viewers skip. So any test near its limit could fail by chance.

**Cause.** A log of every goroutine's turn showed that the runs parted among timers of one instant. A timer that comes due after it was put off is queued again while no goroutine runs. It then drew its rank from the time alone, so all such timers had the same.
The heap's shape decided their order. Why that shape differs between runs was not traced; the collector's timing is the likely reason.

**Fix.** Such a timer takes its new rank from its old one (`world/goruntime`). Twelve runs that were stopped in that way then had the same 3.4 million turns, though the collector ran at other times in each.

**Test.** None fails reliably without it. `TestASeedRepeats` passed before too.

**Cost.** Every seed runs differently than it did, so figures in earlier entries don't repeat exactly.
