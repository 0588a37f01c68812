# Leaving a relay that still works

## A drain

On [real machines](region.md), in run H, a drain of 26,000 viewers froze 791 and made 94 skip. The relay asked 5,000 viewers a second, and sent 27,000 more packets a second for it, before anybody had left.
In the next burst that came on top of 55,000, and the port dropped up to 27,000 a second. Repairs then kept it full for 5 s.

| Cause | Now |
|---|---|
| A viewer got a notice and a GOAWAY, whose stream both ends then closed: five packets out. | A library viewer gets only the notice. Others get both in one packet. |
| The timetable ignored bursts. | It runs only while no send is waiting. With no lulls it follows the square of the time, and still ends within 10 s. |
| A small site's drain was as quick as a large one's, at 8,000 moves a second. | Any relay's viewers are spread over 3 s of lulls, and its spares over 2 s more. |
| A viewer leaves when its new relay brings a group, which is in the old one's burst. It reset its subscription, was answered, and then closed. | The Go library only closes. |

`bench/packet-drill` had a port of 3,000 packets a second each way, and about 425 viewers on it. These are single runs on a busy machine.

| Build | Dropped, out | Dropped, in |
|---|---|---|
| Before | 681, and the port's rate was then found at 55% | 618 |
| One packet, between bursts, 4 ms apart | 133 | 633 |
| And 8 ms apart, with no reset before the close | 0 | 96 |

The scaled region in [the world](world.md) showed no difference in two seeds: nobody froze before or after.
On real machines, in run T, 26,000 viewers drained with a hit of 0, and none froze. That build had other savings of packets too.

The drain of `faults/site-moves.yaml` ran three times with each build in turn, on six busy cores. Its viewers' worst hit was 105 to 232 ms before, and 101 to 250 after. Untouched viewers' was as high in every run, so that is the machine's doing.

Not built: a notice that rides in the viewer's group. It would cost no packet, but the viewer would then ask its next relay in that one's burst.

## A slow host

Nine freezes in ten were on relays whose hosts withheld their cores. These are all periods of runs G, H and J with over 17,000 viewers and no collapse, where the pace was 1,000 Mbit/s with headers:

| Seconds stolen for each that the cores ran | Periods | Mbit/s in the burst, median and worst tenth | Periods with drops |
|---|---|---|---|
| under 0.4 | 2,308 | 985, 903 | 3% |
| 0.4 to 0.6 | 297 | 979, 880 | 5% |
| 0.6 to 0.8 | 178 | 970, 774 | 6% |
| 0.8 to 1.0 | 132 | 946, 685 | 17% |
| 1.0 to 1.2 | 80 | 908, 547 | 22% |
| 1.2 to 1.4 | 45 | 904, 509 | 20% |
| 1.4 to 1.6 | 30 | 800, 464 | 43% |
| over 1.6 | 14 | about 750, 500 | 71% |

Three things went wrong. Sends show a shortage only when they are late, and a burst's last viewers have no margin. Relays evened their numbers of viewers, so one with half its pace was filled until its burst took 1.2 s.
And it still had its share of the site's spares: in run L, each of one relay's four bad spells began with a fault's movers.

The old hand-over began at 85% of the cores, or when goroutines queued for them, and took 5% a second with no end. A slow host's idle relay waits for its cores as much as a full one, so that could not tell how many had to go.

`Room.Strain` replaces it. The port is taken to be as slow as in the table's worst tenth, and only the excess is handed over. The slowest fifth of a site, at most, were nobody's successors. [Both have changed since](settling.md).

`slow-host.yaml` in the world takes 60% of one machine of twelve over 32 s, and then crashes another. Before, 70 viewers froze, 213 groups were skipped, and the slow relay's stock viewers never played again.
With the hand-over that seed harmed nobody; of three others, two froze one viewer, and one froze five and skipped a group. With all the changes below, three seeds harmed nobody.
In an earlier build, a steeper onset still cost that relay's stock viewers up to 20 s, since handing over takes packets too.

Also pacing a slow relay's sends lower, as far as its bursts allow, cleared that one seed and changed no other. It takes margin from the burst's end, and was not kept.

| First version | What happened | Now |
|---|---|---|
| A slow relay that had emptied was evened up again. | In the world, those viewers' handshakes kept it overloaded for good. | It is sent nobody while it is slow, or soon after its port has overflowed. |
| An overflowing port took an eighth more than it had carried. | With five successors, a crash brings a fifth more. Some were refused, and were dark for 10 s. | A quarter |
| Strain reached 1 at the newcomers' wait of 1.1 s, as read seconds before. | In run M, relays with slow cores but no stolen time were refilled until they froze their viewers. | It does so at 1 s, scaled by the load's change since. |
| Neighbours took an excess only up to a strain of 0.9. | In run T healthy bursts took 0.9 s, so a relay whose own took 1.9 s kept all its viewers, and had 85% of the freezes. | The worse off it is, the fuller they may get, and from a strain of 1.4 it may use their room for movers. |
| Only stolen time made a relay slow. | That relay's bursts had been too long for 20 s, yet 16 s later it took a full share of a pause's movers. | Three long bursts in a row count too, for up to a minute and a half. |
| Strain counted a gateway's room for its sibling's feeds. | Once the sibling had died, that counted them twice. | Only newcomers are kept from that room. |

Stock viewers can't be handed over, and in run T nearly all skips on healthy relays were of stock viewers on QUIC, late in the burst. With thin groups they now go in a long burst's first eighth.

## Collections were not the cause

In run H a relay of 25,000 viewers collected every 50 to 80 s, for 0.4 to 0.75 s, just after a burst. The send window in the next two periods was at most 0.1 s longer than before. The one exception probably had groups that had just stopped being cut.
With 3,000 viewers of 140 channels, about half of the garbage came from describing channels for the events and a drill's scrapes, and a tenth from sends. Nothing was changed.

## The details at 85d7d45d

The manual gives only the outline of these.

**Restarting and upgrading**

On SIGTERM a relay *drains*: it fails `/readyz`, moves its traffic, sources and viewers to other relays, and exits. It takes new connections only from named sources that have nowhere else. Clients that are still there at `drain-timeout` are disconnected. A second signal stops it at once.
