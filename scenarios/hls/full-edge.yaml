about: >
  More viewers come to a 1 Gbit/s edge than fit, and half of them play HLS. The hottest source then dies
  late in a group, stalls midway, and every active source dies at once.
duration: 80s
over_capacity: true
metrics: [hitless_send_window_seconds, hitless_viewers]
mesh:
  relays: [in-a, in-b, edge]
  links: [{between: [edge, in-a]}, {between: [edge, in-b]}]
  port: 1Gbit
channels:
  - {name: tv, count: 8, bitrate: 3Mbit, sources: [{at: [in-a]}, {at: [in-b], cost: 100, skew: -100ms..100ms}]}
viewers:
  - {count: 300, at: [edge], zipf: 0.8, hot: 40%, hls: 50%, join: 8s..28s}
faults:
  - {name: hottest killed late, do: kill, sources: {channels: [tv/0]}, at: 36s, position: 97%, for: 2s}
  - {name: hottest stalls midway, do: stall, sources: {channels: [tv/0]}, at: 52s, position: 60%, for: 2s, then: jump}
  - {name: all killed late, do: kill, sources: {}, at: 68s, position: 97%}
