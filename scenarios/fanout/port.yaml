about: >
  Aligned channels fill 70% of a 1 Gbit/s port. The hottest source dies at the end of a group, and later three more die early in one.
duration: 50s
mesh:
  relays: [in-a, in-b, edge]
  links: [{between: [edge, in-a]}, {between: [edge, in-b]}]
  port: 1Gbit
channels:
  - {name: tv, count: 8, bitrate: 3Mbit, sources: [{at: [in-a]}, {at: [in-b], cost: 100, skew: -100ms..100ms}]}
viewers:
  - {count: 233, at: [edge], zipf: 0.8, hot: 40%, join: 3s..15s}
faults:
  - {name: hottest source killed, do: kill, sources: {channels: [tv/0]}, at: 24s, position: 97%}
  - {name: next three killed, do: kill, sources: {channels: [tv/1, tv/2, tv/3]}, at: 38s, position: 5%}
