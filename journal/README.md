# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed. Entries are history, and name packages as they
were laid out then; [docs/](../docs) describes today's product. The patches and folders beside them are the options that lost.

## Routes and links

| Entry | The decision |
|---|---|
| [route-advertisement](route-advertisement.md) | How relays learn every source and a path to it |
| [loop-freedom](loop-freedom.md) | A feed names its whole hop list |
| [damping](damping.md) | What a flapping source may cost the mesh |
| [health](health.md) | An ingress always receives its sources, and spreads a record of each |
| [link-transport](link-transport.md) | Links are TCP with BBR |
| [link-bytes](link-bytes.md), [link-packets](link-packets.md) | How a link spends its bytes and its packets |
| [redial](redial.md) | Redials back off, and a healed link still counts within 3 s |
| [cache-memory](cache-memory.md) | Caches fit the process's memory, and the oldest groups go first |
| [engine](engine.md) | What was taken from under the engine's lock |
| [shards](shards.md) | The engine is sharded by channel, and routing has a loop of its own |

## Time and splicing

| Entry | The decision |
|---|---|
| [where-to-splice](where-to-splice.md) | Only the edge splices, and on what evidence |
| [standby](standby.md) | A standby is watched, not carried |
| [switching](switching.md) | When to change source, and what a second copy may cost |
| [mass-failover](mass-failover.md) | What hundreds of failovers at once put on the links |
| [age](age.md) | How old a group is, without a wall clock |
| [declared-time](declared-time.md) | Sources declare their timing, and guessing is fenced off |
| [counts](counts.md) | Whose numbers count when a source restarts them |

## Sending to viewers

| Entry | The decision |
|---|---|
| [transport](transport.md) | One session interface over four transports |
| [notices](notices.md) | What our libraries need beyond moq-lite travels on one reserved track |
| [sending-ahead](sending-ahead.md) | A group's bytes go while it is made, and its end waits for a slot. It replaced [whole-or-stream](whole-or-stream.md). |
| [room](room.md) | One measure admits and paces. It replaced [send-slots](send-slots.md), [poor-lines](poor-lines.md) and much of [overload](overload.md). |
| [slow-viewers](slow-viewers.md) | A group's end waits until the viewer has the rest |
| [lossy-lines](lossy-lines.md) | BBR for viewers and sources, on QUIC too |
| [head-start](head-start.md) | After an early fault, a slow line is sent the standby's group before it is whole |
| [fanout](fanout.md), [quic-cost](quic-cost.md) | Viewers a core, round by round |
| [waking](waking.md) | A relay that wakes from a pause closes the QUIC sessions of those who have left |
| [thin-viewers](thin-viewers.md) | The garbage and packets of a crowd on thin channels, and of its handshakes |
| [junk-tracks](junk-tracks.md) | The most suspect request gives way |
| [hls](hls.md) | Playlists that any relay can answer, and that never go back |

## Moves between relays

| Entry | The decision |
|---|---|
| [client-library](client-library.md), [browser-library](browser-library.md) | How each library finds another relay |
| [move-policy](move-policy.md) | One pure policy in two languages, held to the same traces |
| [moves](moves.md) | What a move costs, in round trips and CPU |
| [spares](spares.md) | Spare connections, and the density at which they lose |
| [crowded-pause](crowded-pause.md) | Why a crowded relay's pause still freezes some of its viewers |
| [site](site.md) | Near relays refer viewers, warn them and even their load |

## Sources and operators

| Entry | The decision |
|---|---|
| [grouping](grouping.md) | Groups are numbered on a grid of the encoder's time |
| [feed-times](feed-times.md) | A publisher exits when its times go back, and asks the mesh after a wrap |
| [encoder-headers](encoder-headers.md) | The encoder's own header travels whole, with each group |
| [access](access.md) | Who may link, publish and watch, and how that is revoked |
| [configuration](configuration.md) | One mesh file, and how it is reloaded |

## Checking

| Entry | The decision |
|---|---|
| [drill](drill.md) | Each viewer is judged where it ran, from the schedule alone |
| [ports-and-lines](ports-and-lines.md) | Drills shape real packets, and a late load excuses only what it explains |
| [simulator](simulator.md), [one-judge](one-judge.md) | The core runs in virtual time, on the drills' scenarios and before their judge |
| [failing-seeds](failing-seeds.md) | What sweeps of declared sources found under that judge |
| [slow-paths](slow-paths.md) | Finding the one good path among slow ones, and what to do when there is none |
| [long-shots](long-shots.md) | Detours that all cross one slow gateway drowned it, so they have a small ration of their own |
| [independent-check](independent-check.md) | A second check that shares nothing, and what it found |
| [browser-tests](browser-tests.md) | What the tests of the stock player measure, and how they share the cores |
| [scale](scale.md) | Every run on many machines, failed and void ones too |
| [one-machine](one-machine.md) | The reference mesh on one machine, beside the last release and `baseline`, and what got worse |
| [moq-relay](moq-relay.md) | Failover beside the nearest peer |
| [baseline](baseline.md), [earlier-figures](earlier-figures.md) | The builds that later ones are measured against |
