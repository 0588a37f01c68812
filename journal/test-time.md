# The time that the tests take

**Problem.** The whole suite took 34 minutes on 32 cores, with every stage in turn.

**What the stages use.** On a busy machine, the stages in real time kept few cores at work:

| Stage | Seconds | Cores, on average |
|---|---|---|
| `interop` | 780, of which 97 were the web player's tests in virtual time | 1.2, perhaps without the browsers |
| `live` | 441 | 2.4 |
| `faults` | 439 | 4 |

Among those that compute, the simulator's, the core's and the cutter's packages ran most of their tests one after another, and so did the library's under the race detector.

| Option | Verdict |
|---|---|
| Let the timed stages run beside those that compute | [Failed before](bugs/tests-starve-on-a-shared-host.md). |
| One pool of timed tests, longest first | Not built. Go, Node and the shell would need one scheduler, and the floods would share cores with browsers. |
| Mark the tests as parallel | Not done. Some call others with a changed setting. |
| **Compute first and all at once, with each package's tests dealt out to several processes. Then three lanes, each on cores of its own** | Chosen. No test is dropped, and a machine of under 32 cores runs the lanes in turn. |

**Result.** One run of everything took 17.5 minutes: 5 to compute, and 12 in the lanes. It found two things:

- Under the race detector, the new tests of names crashed in Go's runtime (`timer.maybeRunChan`, in a synctest bubble). They now run only without it.
- With three lanes at work, this host withheld 37 to 49% of the cores for seconds, though no timer was over 73 ms late. [The rule on withheld cores](stalled-load.md) then voided five drills, which were skipped. That rule now also needs the process to have been held up.

**Three lanes were too many.** Of the next two runs, one failed three tests and the other seven. One fault test had 71 hiccups and 767 void findings, where it has none alone.
Planted stalls of 0.2 s on its cores gave the same kinds of failure. Two of the others were real bugs, [held pictures](bugs/held-pictures-pass-for-a-silent-source.md) among them.
So there are now two lanes, and the fault tests run afterwards, alone.
