# The web player

**Problem.** A web developer had only an example on Media Source Extensions, 3.5 s behind the camera, with no languages, ladder or following of the source's clock.
The demo and the live page each had another such player. A prototype on WebCodecs had shown that 0.4 s can be hitless, with a bridge. [low-latency](low-latency.md) has the relay's side.

## One design for both modes

A whole group is a copy that arrives all at once, and the bridge is a second pair of decoders. So the modes differ only in when a copy reaches the reel, and in two rules of the playhead.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Which clock leads | The page's, steered by the earliest arrival of the last 20 s. Sound is resampled to follow it. | The sound card's: there is none while sound is muted, blocked or absent, and it still drifts from the source's. |
| A whole group that is later than the buffer | The playhead goes back, within the budget, and regains the time at 0.5% | Skipping its late part, which would show part of a group |
| How sound gets out | Blocks are resampled in the page, and scheduled on exact frames up to 400 ms ahead | A worklet, as in the prototype, needs `script-src blob:` or a second file. `playbackRate` resamples each block alone. |
| Timestamps that leap or go back | Groups are placed by their births, so both tracks get one shift | Starting afresh, which loses the buffer |
| MP4 | 200 lines of our own | @moq/hang copies every frame twice, gives no codec string, and brings an older @moq/net. It could not go in the binary either. |
| The binary's pages | The element without the library, as a committed bundle of our own code. The page feeds it groups. | The whole bundle would put @moq/net's code in the tree, and `go install` can't run npm. An operator's browser may not reach or trust the public port. |

**The buffer at low latency** is 300 ms. The bridge must arrive within it: 100 for the standby's lag, up to 75 for the relay's gathering, and the rest for a keyframe's crossing, decoding and the sound card.

## The ladder

Groups are sent as they are made, so their arrival can't show that a line is wider than the track. The player therefore watches a higher rendition beside its own for one group, and keeps it if that comes in time.

It steps down when frames come ever later, since a failover makes them late only once. My first rule went to the rung that the measured rate would carry. In virtual time, with a line that
falls from 100 to 4 Mbit/s under a track of 6, that froze whole groups for 160 ms, because the group under way must be fetched again. Going to the lowest rung, and climbing from there, froze nothing.
