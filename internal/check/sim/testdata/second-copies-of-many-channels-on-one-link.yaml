# The main sources of half the channels lag, behind a link with a tenth to spare. Their second copies must cost no channel a group.
duration: 30s
mesh: {links: [{between: [edge, near, a], rtt: 20ms}, {between: [near, b], rtt: 20ms}]}
channels:
  - {name: slowed, count: 4, bitrate: 100kbit, frames: 20, keyframe: 1, stagger: true, sources: [{at: [a]}, {at: [b], cost: 100}]}
  - {name: sound, count: 4, bitrate: 100kbit, frames: 20, keyframe: 1, stagger: true, sources: [{at: [a]}, {at: [b], cost: 100}]}
viewers: [{count: 8, at: [edge], join: 1s}]
faults:
  - {do: slow, links: [[edge, near]], rate: 920kbit, at: 6s}
  - {do: lag, by: 600ms, sources: {channels: [slowed]}, at: 12s, for: 10s}
