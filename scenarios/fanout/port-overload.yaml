about: >
  Half as many again as a 1 Gbit/s port carries ask to watch, and the relay is not told its rate.
  Newcomers may be refused, and those who are watching must not suffer from the faults of port.yaml.
duration: 100s
over_capacity: true
metrics: [hitless_send_window_seconds, hitless_viewers]
mesh:
  relays: [in-a, in-b, edge]
  links: [{between: [edge, in-a]}, {between: [edge, in-b]}]
  port: 1Gbit
channels:
  - {name: tv, count: 8, bitrate: 3Mbit, sources: [{at: [in-a]}, {at: [in-b], cost: 100, skew: -100ms..100ms}]}
viewers:
  - {count: 500, at: [edge], zipf: 0.8, hot: 40%, join: 3s..15s}
faults:
  - {name: hottest killed late, do: kill, sources: {channels: [tv/0]}, at: 18s, position: 97%, for: 2s}
  - {name: hottest stalls late, do: stall, sources: {channels: [tv/0]}, at: 32s, position: 97%, for: 2s, then: jump}
  - {name: hottest killed early, do: kill, sources: {channels: [tv/0]}, at: 50s, position: 2%, for: 2s}
  - {name: next three stall midway, do: stall, sources: {channels: [tv/1, tv/2, tv/3]}, at: 62s, position: 60%, for: 2s, then: jump}
  - {name: all killed late, do: kill, sources: {}, at: 90s, position: 97%}
