duration: 64s
mesh:
  relays: [in-a, in-b, e1, e2]
  links: [{between: [e1, in-a]}, {between: [e1, in-b]}, {between: [e2, in-a]}, {between: [e2, in-b]}, {between: [e1, e2]}]
  port: 200Mbit
channels:
  - {name: tv, count: 6, bitrate: 1Mbit, sources: [{at: [in-a]}, {at: [in-b], cost: 100, skew: -400ms..400ms}]}
viewers:
  - {count: 110, at: [e1], fallback: [e2], zipf: 0.8, hot: 40%, join: 3s..10s}
  - {count: 8, at: [e2], stock: 100%, zipf: 0.8, hot: 40%, join: 3s..10s}
faults:
  - {name: hottest killed early, do: kill, sources: {channels: [tv/0], role: active}, at: 14s, position: 2%, for: 2s}
  - {name: all stall late, do: stall, sources: {role: active}, at: 32s, position: 92%, for: 2s, then: jump}
  - {name: edge pauses, do: pause, relays: [e1], at: 46s, position: 90%}
  - {name: all killed late, do: kill, sources: {role: active}, at: 56s, position: 90%}
