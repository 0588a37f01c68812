about: Six edges, each offered more than fit, with one skew and one fault. Run it with --egress 100Mbit/s.
duration: 28s
over_capacity: true
metrics: [hitless_subscriptions]
mesh:
  relays: [a, b, e0, e1, e2, e3, e4, e5]
  links:
    - {between: [a, e0, b], rtt: 20ms}
    - {between: [a, e1, b], rtt: 20ms}
    - {between: [a, e2, b], rtt: 20ms}
    - {between: [a, e3, b], rtt: 20ms}
    - {between: [a, e4, b], rtt: 20ms}
    - {between: [a, e5, b], rtt: 20ms}
channels:
  - {name: c0, bitrate: 1Mbit, sources: [{at: [a]}, {at: [b], cost: 100, skew: 0ms}]}
  - {name: c1, bitrate: 1Mbit, sources: [{at: [a]}, {at: [b], cost: 100, skew: 0ms}]}
  - {name: c2, bitrate: 1Mbit, sources: [{at: [a]}, {at: [b], cost: 100, skew: -480ms}]}
  - {name: c3, bitrate: 1Mbit, sources: [{at: [a]}, {at: [b], cost: 100, skew: -150ms}]}
  - {name: c4, bitrate: 1Mbit, sources: [{at: [a]}, {at: [b], cost: 100, skew: 450ms}]}
  - {name: c5, bitrate: 1Mbit, sources: [{at: [a]}, {at: [b], cost: 100, skew: 450ms}]}
viewers:
  - {count: 85, at: [e0], fallback: [e0], channels: [c0], spare: false, join: 2s..12s}
  - {count: 85, at: [e1], fallback: [e1], channels: [c1], spare: false, join: 2s..12s}
  - {count: 85, at: [e2], fallback: [e2], channels: [c2], spare: false, join: 2s..12s}
  - {count: 85, at: [e3], fallback: [e3], channels: [c3], spare: false, join: 2s..12s}
  - {count: 85, at: [e4], fallback: [e4], channels: [c4], spare: false, join: 2s..12s}
  - {count: 85, at: [e5], fallback: [e5], channels: [c5], spare: false, join: 2s..12s}
faults:
  - {name: "skew 0, stall at 98%", do: stall, sources: {role: active, channels: [c0]}, at: 16s, position: 98%}
  - {name: "skew 0, kill at 2%", do: kill, sources: {role: active, channels: [c1]}, at: 16s, position: 2%}
  - {name: "skew -480, stall at 92%", do: stall, sources: {role: active, channels: [c2]}, at: 16s, position: 92%}
  - {name: "skew -150, stall at 95%", do: stall, sources: {role: active, channels: [c3]}, at: 16s, position: 95%}
  - {name: "skew 450, stall at 92%", do: stall, sources: {role: active, channels: [c4]}, at: 16s, position: 92%}
  - {name: "skew 450, kill at 2%", do: kill, sources: {role: active, channels: [c5]}, at: 16s, position: 2%}
