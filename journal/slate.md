# A slate that is not one of the channel's sources

## The problem

With both sources gone the picture froze, and HLS players gave up. A third encoder with a high cost did take over. But it needed an encoder for each channel, it hid `no_standby` and `off_air`, no channel could end, and a programme that returned took the slate's numbers and was then left `misaligned`.

## Where the slate ranks

| Option | Verdict |
|---|---|
| A third source with a stated rank, in the same plan | Reasoned through, and not built. A slate is always on time, so it would be the live edge, outvote a source that returns on other numbers, win hedges against a lone source's stall, and be held for a failback's 3 s and two groups. It would also be a partner for dating, naming, manual failback, last words and every alarm. That is over twenty exceptions, and a relay of the last release would make none of them. |
| The edge holds the file | Each relay would need it on disk, and would build media. |
| One slate for all channels, whose times the edge rewrites | The edge would build media, and two edges would give one number different bytes. |
| **A channel of its own, and a stage after the splicer** | Chosen. |

Slates are routed under `media.SlatePath`. So routing, ending, alarms and the splicer have no rule for them, and two slates are an ordinary pair. `core/slate` has one rule: the second in rank supplies a group once the first has let its turn pass. A take swaps the ranks.

The wait counts from the first's latest group, and not from when the next was due. Otherwise a source that is 1.2 s late for good would lose every group. It is 0.7 s, which leaves 0.3 s of a player's margin and of the 3 s for its line. It is 1 s while real frames are coming, since a standby may trail by 0.5 s and then take 0.6 s.

The publisher says `cost=slate`, which an older relay refuses. It would have ignored a new parameter, and served the slate as a source.

## What it follows

It takes its numbers from the timeline that every publisher is told, which gained the period and the pictures' reordering. It takes its tracks from the catalog, as a viewer. That costs a right in the token. But health records have only the name of a format, and the catalog has the real headers, so sound keeps its language, and a newcomer's HLS index has the programme's sizes.

Its groups state a shift of ten years. With the channel's own, libraries would drop a returning source's group as a repeat wherever the two overlap.

## Cost

One process served 400 channels at one relay, with a 720p file of 1.1 Mbit/s. These are single runs of 20 s on a machine that was overloaded by other work.

| | Slate | Its memory | Relay |
|---|---|---|---|
| Idle, making every group | 0.37 cores | 585 MB | 0.31 cores |
| Idle, making none until asked | 0.21 to 0.26 | 90 to 97 MB | 0.25 to 0.31 |
| The same for 1,000 channels | 0.48 | 170 MB | 0.50 |
| All 400 on the air, at 466 Mbit/s | 0.44 | 433 MB | 0.72 |

What is left when idle is each connection's probes. On the air, viewers of all 800 tracks skipped no group.

The stage costs a channel with no slate nothing that showed. A hundred plain seeds of the simulator printed the same with and without it, and took 7.3 to 7.4 s of CPU, against 7.3 to 7.5 s, in three alternate runs each.

## Sweeps

`-slate` adds an outage of every source. The judge sees none of the slate's groups, so one that the slate takes from a real source counts as skipped. Each row is 500 seeds from 5000.

| `bench/sim -slate` | Failed |
|---|---|
| Plain; `-crowded -lineup`; `-sources mixed`; `-events -takes` | None |
| `-lossy` | 4. Shrunk, none has a group of the slate's. |
| `-narrow` | 15, against 5 with no slate and no outage |

Four of the last were traced. In two a real group missed its grace and the slate took its place, as designed. One has no group of the slate's. In one a returning source's backlog left no room on the link for the slate, whose feed gives way. The same seeds had found faults in the slate and its checks before, so they are no fresh sample.

Then 400 fresh seeds of each of the first four failed five times. One seed, in three of them, gave a slate's catalog the number of the last programme's, which is mended. One was the check's own. In the other an operator took a source that trailed by 1.1 s, which the admin port refuses, and the slate filled that gap.

After that, 500 more each of the first three failed twice. One was the check's own. In the other a source returned 2.3 s late. Its first group came after the slate's of that number, and viewers then waited 3.5 s for its second. That is the price of letting a late source have them back.

What followed is in [Returning from the slate](returning-from-the-slate.md).

## Wrong guesses

- I gave the header of an unfragmented file to viewers with its table of samples. ffmpeg then read those, at offsets in another file.
- A file with B-frames, on a channel without, was first shown 80 ms later than the channel's own pictures. hls.js stopped at that hole. Only the times of decoding now make room for the reordering.
- Nobody asks for a slate until a group is overdue, and the library never offers a group that is already whole. Each stall lost the first group. A slate now makes it when it is asked.
- Only a real group within one number of the slate's counted as its source's return. In the sweeps, a source behind a link of 90% then never got its viewers back. Any group within the default budget now counts.
- A catalog rests, so its slate was fetched only once it was `unavailable`. Viewers of a receiver that was waiting for its encoder were told so for a moment.
- After a relay's pause, a slate's group that had been waiting went on although it was stale.
- The count of a catalog began again when a channel ended, and went back.

## The details at 85d7d45d

The manual gives only the outline of these.

**When viewers get it**

A group that is 0.7 s overdue is replaced by the slate's, or after 0.9 s if its source stalled within it, or 1 s if a standby is still bringing it. Viewers return at the first whole live group. The slate has the channel's numbers and timestamps, so players don't stop. Nothing of it is made or sent until it is needed, so 400 channels take about a quarter of a core, and as much at their relay.

- It is no standby. `no_standby` and `off_air` are raised as before, and `hitless status` lists the source `slate` as `active` or `idle`.
- A channel whose sources have all finished shows no slate for an hour, even while `ended` is [held back](../docs/routing.md#when-a-channel-has-ended).
- Sound alone never goes to the slate while its picture is live, but can go one group sooner, [as silence](bugs/slates-sound-goes-with-a-live-picture.md). Cues and captions on tracks of their own are `unavailable`.
- `hitless take CHANNEL slate` puts it on the air until `--auto`, or until it fails. Those cues and captions go on meanwhile.
- A library's group has the source `slate`, and the player fires `sourcechange`.

Before a channel has had a source, the slate has Unix time, groups of `--group`, and the tracks `video` and `audio`. It never sets a source's numbers. So viewers get `renumbered` if a source arrives on another count, or is over two groups late for good.
