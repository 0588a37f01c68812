# Overload at a site of real machines

**The question.** On one machine a site of 1,500 viewers now climbs out of an overload, behind a queue whose depth was chosen.
Does a site of 100,000 do so too, where the queue is a real one and 25,000 viewers dial each edge, and how long does it take?
One machine can't hold that many viewers, or make a real port short of packets.

**The site.** `scenarios/scale/site-pause.yaml`, the smallest that is known to collapse: four edges of 8 cores, two ingress relays 80 ms away, and twelve machines of 6 cores for the viewers.

Packets pass through tunnels that use the machines' cores, and processors differ between hires, so compare only within a set. Each edge may open 20,000 files. The sets admit about 85,000 viewers, so the site has 80,000, a third on HLS with the presets.

## Results

Seconds from the fault's end until 99% of those who had played do so again, in steps of 2 s. Every run is here.

| Set | Build | All edges pause for 6 s | Libraries | hls.js | Shaka | Groups skipped |
|---|---|---|---|---|---|---|
| 1 | 6aee4f1b | 18 | 10 | 12 | 22 | 28,092 |
| 2 | 46d74ba3 | 8 | 4 | 10 | 10 | 1,574 |
| 2 | The same, without `egress` | 8 | 4 | 8 | 8 | 744 |
| 2 | The same, without the presets | 10 | 4 | 12 | 16 | 547 |
| 3 | 2bde6d45, alternately with the next | 36, 40 | 20, 30 | 22, 30 | 42, over 44 | 235,325, 384,603 |
| 3 | 5d1aef4b | 16, 14, 16 | 4, 6, 4 | 12, 12, 10 | 22, 18, 18 | 3,553, 3,488, 2,947 |
| 3 | 46d74ba3 | 16 | 4 | 16 | 20 | 4,638 |
| 3 | d8d536dd | 14 | 4 | 14 | 18 | 3,331 |

| Set | Build | Other cases | All | Libraries | hls.js | Shaka |
|---|---|---|---|---|---|---|
| 1 | 2bde6d45 | The pause, with 100,000 who want to watch | 46 | 24 | 32 | over 46 |
| 1 | 6aee4f1b | The same | 40 | 12, and TLS 97% | over 46 | 20 |
| 2 | 46d74ba3 | The same; a host withheld 55% of an edge 16 s after it | 20 | 4, and 20 for that | 8 | 28 |
| 3 | 5d1aef4b | The same | 30 | 4 | 16 | 44 |
| 1 | 6aee4f1b | No source for 14 s, with 100,000 | 10 | 6 | 6 | 12 |
| 3 | 5d1aef4b | No source for 14 s | 12 | 6 | 6 | 12 |
| 1 | 6aee4f1b | One edge is down for 5 s | 0 | 0 | 0 | 0 |

## What it shows

- **The overload no longer feeds itself.** With 2bde6d45, pings to an edge took up to 9 s, and over 1 s for about 20. They now stay under 0.3 s, and a hundredth as many groups are skipped.
- **Libraries meet the 10 s everywhere. Players met it on one set of two.** The same build took 8 s on set 2 and 16 s on set 3, so the later changes are not the cause, as I first feared. That cost two runs of the planned alternation.
- **What is left is players' handshakes.** A timeout closes a player's connection, so 26,400 players dial about 15,000 times a second until they are served. On set 3 the edges were then 75% busy and near their limit of files, and the load's timers ran up to 1.2 s late. How much of the time is the load's own was not measured.
- **A full site is still slow for Shaka.** Keeping its room from newcomers worked, as no more hls.js played than before. But the edges stay at their limit of files, and Shaka took 44 s.

The runs took 87 core-hours.
