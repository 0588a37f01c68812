# Ports and lines in drills

**Problem.** Every drill ran on loopback, where a port is infinite and a line perfect. Behind a real port the relay broke P2 at half of
its rate, and on a lossy line QUIC viewers lost nine groups in ten. No drill could have shown either. The `rate` that scenarios had slowed each
TCP connection's reads separately, so a viewer with four connections had four lines, which hid the race between relays on a narrow one.

| Option | Why not, or what it showed |
|---|---|
| The links' TCP proxy, for viewers too | It turns a loss into a delay, so congestion control never sees it. That is the very fault to be shown. |
| A UDP proxy for QUIC beside it | Two models of one line, and no rate shared between a viewer's TCP and QUIC connections. |
| The kernel's netem | Not in every kernel, and it needs a class and a filter for each viewer. |
| A TCP stack in the drill's process | The relay's side must be the kernel's, with its real congestion control. |
| **Network namespaces: `tbf` for a port, and TUN devices with a queue in the drill for lines** | Chosen. A line is 40 lines of arithmetic on packets, the same for every transport. |

A viewer's line is found by its address, so each viewer connects from one of its own. Telling lines apart by the *relay's* address would have needed
no change in the library, but fails as soon as a viewer learns of a relay from the mesh.

The port is not done in the drill's process too, because a real sender meets its own machine's queue: TCP's small queues push back
and nothing is dropped, while UDP is dropped. And `tbf` carries gigabits for nothing.

With the last release's code, one run each:

| Scenario | Result |
|---|---|
| `fanout/port` | P2 breached 10 times before any fault; 220 of 233 froze. The hit for the later fault read 105 ms, "met", beside a raw lateness of 1,503 ms. |
| `lines/lossy` | 205 of 762 groups skipped; nine viewers, as many as were on QUIC |
| `lines/narrow` | All 12 viewers got nothing after the pause |

That first row is why raw lateness now stands beside each hit.

## What a late load may excuse

**Problem.** Whatever was awaited within a stall of the load, as long again and a second more was set aside. So two lost groups and one stall of
250 ms gave "held, targets met" and exit code 0.

A stall now explains a delay of twice its length and no more. A skip needs what the budget leaves after the group is due, about 1.7 s; a freeze, its excess
over the player's margin; P2's clock, its overrun. The extra second, for a move that the stall provoked, still takes samples out of the hits, but explains
no harm: a needless move must cost nothing. A run that set any harm aside is *inconclusive*, with exit code 3.
