# The recorded check of a whole broadcast

A model that wrote none of the changes after c47ae07b made this check, with a recorder that is outside the tree and shares no judge with the project.
Four secured relays were known only by name, through two name servers. ffmpeg played a noisy film with forced keyframes and cues to a pair of sources, on UDP or SRT.
Each picture and block of sound was known by its last bytes. Viewers were the Go library on four transports, `hitless watch` as MP4 and as MPEG-TS, and an HLS client, beside 120 library viewers of a synthetic channel.
`TestViewersOfABroadcastLoseNothingButItsOutage` is a small copy of the main run, with no names and no crowd. It fails on c47ae07b, which loses pictures at five of six cues.

The machine's 32 cores were shared, at load averages of 60 to 300, so **no run was on a quiet machine**. The browser library, real HLS players, a CDN, languages and `encoders` were not checked.

## What it found

| Find | First seen | Last run |
|---|---|---|
| A forced keyframe makes a healthy source `silent`, since the cutter holds the pictures after it. A taken source was left for up to 28 s of 62. | 9c397f44 | Mostly mended in cd06f682 where the interval restarts. Where the old keyframes stay it was [mended later](bugs/held-pictures-pass-for-a-silent-source.md). |
| Breaks put a programme's numbers ahead of colour bars on another clock, which then pass for late. Viewers were dark for 6 to 21 s when the programme died. c47ae07b went to the bars at the first breaks, and stayed. | 687e3a2f | Mended in 58505e70. The bars come in 1.8 s at two phases, and in 3.5 s at a third, which breaks P2. |
| After an outage of both sources, viewers got two groups of the source that was not taken, often with the other's sound. | c0e515e8 | Mended in 42443346, but not for a viewer who had moved in the outage to an edge that had not played the channel: 3 runs of 7. That is [mended since](bugs/taken-source-waits-minutes-to-return.md). |
| Viewers had not left the bars 25 s after a programme with breaks was back, against 17 s with no breaks. The first find may be the cause. | 687e3a2f | Open on fadb147e. Later, three runs with breaks every 5 s were back in 8 s. |
| Where keyframes move, groups are handed over up to 0.5 s before the fixed age, though they say that they have it. | 5e78d54b | Open on 42443346 |
| An old and a new publisher number moved keyframes differently. A library viewer lost 12 s of sound after the second was upgraded. | 9c397f44 | The changelog has the step. |
| A publisher that restarts just before a step sent a cue again, 20 s off. It needed a wrap and a main source 250 ms late. | c0e515e8 | Not in 6 runs on abc38196, or 3 on c47ae07b |

Two things are as documented, but may surprise. A retired key works again once the only relay with the list has died. A sender that replaces its namesake costs one group.

## Runs

| Case | Builds | Held | Did not |
|---|---|---|---|
| Breaks, a take, an outage of both sources, a relay's death, the end | c0e515e8 to fe508de8 | 10 | 11, by the first, third and fifth finds; 4 void |
| From c47ae07b and back, one relay at a time, with four takes, three failovers, both builds' publishers and libraries, and 120 more viewers | 2d0e6ada, 42443346 | 4, with no picture, sound or cue lost | 1 void, on c0e515e8 |
| Each build on the other's file of takes | The same | 2 | 1, for a group that a relay of c47ae07b dated 0.5 s too old. The fixed age has not been demanded of mixed meshes since. |
| The mesh file and credentials of 05732aa; the README's commands in a fresh clone | 2d0e6ada; 7f5700fa | 1 each | |
| Name servers go silent or deny the names, and then relays pause, die and return | c0e515e8 to fadb147e | 3 | |
| A draining relay's source loses its other relay | The same | 2 | |
| A partner and a namesake finish, and the source crashes | The same | 3 | |
| Two supervised publishers with one name; a retired key that one relay lists | The same | 2; 1 | |
| 40 cues through six drains, pauses and deaths of relays | 687e3a2f, fadb147e | 1 | 1 void |
| Three outages under a take, with the sources returning in each order | 687e3a2f, 42443346 | 2 | 1, by the fixed age |
| Each receiver restarts between breaks | 9c397f44 | 2 | 1, the mixed pair above |
| The eleven scripts of earlier finds: slates, loops, dropped frames, two encoders, languages, `start`, names | 6954b4e0, fadb147e | 11 each | |

In the void runs the recorder was at fault. Its encoder fell 4 s behind, its SRT sender did not reconnect, it took a decoding time for a picture's, or it started a viewer just as the first name server went down.
Outside the outage and those runs, no viewer of the main case lost a picture, a block of sound or a cue, or got one twice.

**After the last fix,** on 1c82da45, 14 of 16 runs held: both upgrades and the way back, the old files, seven of eight main runs, and four of five others. One main run had groups 0.33 s before the fixed age, and in one the bars came late.

## Random faults

These are the chaos runs of [the earlier check](independent-check.md), with its rules unchanged, which also judge captions and catalogs. **14 of 20 fresh seeds were clean**, on cd06f682 to 9990002a, at loads of 100 to 280.

| Seeds | Breach | Traced to | On c47ae07b |
|---|---|---|---|
| 91205, 91211, 91216 | Early frames were withdrawn with no fault | A failover for a source that was 0.2 to 0.3 s late, within a second of a stall that the recorder noted | Not in 2 runs |
| 91203, 91208 | The same | Every edge found the source silent for 0.2 s at once. In the first it had sent on time, and the recorder noted no stall, so its ingress or the rig's network stood still. | Not in 2 runs |
| 91209 | A dead route was listed for 10 to 13 s | A connection that a cut had left behind timed out after 25 s, and routes to it showed as `failed` for 5 s more. No viewer was harmed. | Not in 1 run |

The first two rows look like the machine. On 1c82da45, ten runs at once beside the main check overloaded it again, with 23% of the cores withheld, and only two were clean. Those that were read had withdrawn frames, and two a skip.
Four of the failed seeds then ran alone. Three were clean, and none withdrew a frame. In 92006 one viewer changed source three times with no cause (P5), which was not traced. c47ae07b was clean on 92002, and put a catalog back on 92003.

Fifteen earlier runs, seeds 91000 to 91008 and 91100 to 91105 on 6954b4e0 to 5e78d54b, had four clean. Three of the rest had over 100 stalls each and were not traced further, and six had withdrawn frames, one of them with a skip. One had the cue above.
In 91103 a viewer changed source three times, since it moved to an edge that failed back 6 s after its last. c47ae07b broke the same rule in 91211.
