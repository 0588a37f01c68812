# A QUIC viewer goes dark beside one download

**Found by** an independent test of the fixes to QUIC's congestion control.

**How it shows.** A viewer of 3 Mbit/s shares a line of 10 Mbit/s and 40 ms with one TCP download on the kernel's BBR. Behind a policer with a bucket of 50 kB it got 4 of 22 groups, twice.
Behind a queue of 100 kB it got 20, and then 4. On TLS it got 20 to 22, and beside Reno it loses none. dcde4000 has this too.

**Cause.** The sender paced at the rate that got through, and cut that at each round of heavy loss. The download took whatever it gave up, so the loss never ended and the rate kept falling.

**Fix.** One round in eight is sent at three quarters of the rate, and a line of the sender's own passes all of it. So what that round loses is somebody else's doing (`bbr/ambient.go`).
The pace makes up for that share, up to a fifth, and up to four such losses in a round don't count as congestion.

These are the groups of 22 that a real library viewer got on that line, in runs of 45 s on a busy machine. The download began first.

| The line | The download | QUIC before | QUIC after | TLS |
|---|---|---|---|---|
| A policer of 50 kB | BBR | 0 | 17 | 17 to 21 |
| A queue of 15 kB | BBR | 0 | 18 | 1 to 18 |
| 50 kB | BBR | 0 | 17 | 0 to 2 |
| 100 kB | BBR | 2 | 1 | 1 to 9 |
| 200 kB | BBR | Not run | 20 | 18 to 22 |
| The first three | Reno | 22 | 22 | 22 |

QUIC's columns are one run each, and TLS's two or three. Four runs with no limit on the excused losses got 13 to 18, 16 to 20, 0 to 13 and 3 to 7 in the first four rows. In four more, while the machine was saturated, the final code got 1 to 9.
In three of those with no limit, Reno kept 2.7 to 5.8 Mbit/s beside QUIC, and 1.8 to 5.3 beside TLS.

**Tried.**

| | Outcome |
|---|---|
| Keeping the best rate of a lossy spell when there is a queue too | 0 to 2 groups |
| And ending a spell only after 100 packets with no loss | 0 to 20, but a lone policer dropped 46% |
| Making up for the least loss of the last 256 packets, in any round | 5 to 20, but that loss sustained itself at a lone policer, at 35% |
| A window that follows the recent round trip | No gain |
| No limit on the excused losses | A queue of two packets at 200 Mbit/s dropped 19% |

**Cost.** Senders that share an overloaded port each take the others' loss for ambient, and may send up to a quarter faster than it delivers.

**Open.** The viewer's share is still near its bitrate, and with a queue of about two round trips it is under that, as on TLS. A line that is just too slow then brings almost no group, since each starts late behind the last.
`TestGroupsKeepTimeBesideADownloadThatHeedsNoLoss` is expected to fail. Its download keeps 95% of the line whatever happens, which is harsher than the kernel's.

**Test.** `TestMostGroupsKeepTimeBesideADownloadThatTakesWhatIsLeft`: 55 of 320 groups are late, against 108.
