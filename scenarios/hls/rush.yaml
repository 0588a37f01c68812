about: >
  As bursts.yaml, but the HLS viewers all join at once, as at a kick-off, and so ask together.
duration: 60s
over_capacity: true
metrics: [hitless_send_window_seconds, hitless_viewers]
mesh:
  relays: [in-a, in-b, edge]
  links: [{between: [edge, in-a]}, {between: [edge, in-b]}]
  port: 100Mbit
channels:
  - {name: tv, count: 2, bitrate: 1Mbit, sources: [{at: [in-a]}, {at: [in-b], cost: 100}]}
viewers:
  - {count: 36, at: [edge], channels: [tv/0], join: 3s..6s}
  - {count: 36, at: [edge], channels: [tv/1], hls: 100%, join: 10s..10.2s}
faults:
  - {name: stall, do: stall, sources: {channels: [tv/0]}, at: 30s, position: 97%, for: 2s, then: jump}
  - {name: stall again, do: stall, sources: {channels: [tv/0]}, at: 48s, position: 60%, for: 2s, then: jump}
