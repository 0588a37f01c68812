about: >
  Real bitrates, on real lines: aligned 3 Mbit/s channels at a site of three relays, whose ports are
  70% full while one of them is dead. Across machines, run each audience behind its own line.
  Give the relays --egress 500Mbit.
duration: 144s
sample: 5s
clock_error: 50ms
metrics: [hitless_send_window_seconds, hitless_send_pace_bits_per_second, hitless_viewers]
mesh:
  regions: {count: 1, relays: 3, gateways: 3, inside: {rtt: 2ms}}
  public: true
  port: 500Mbit
  relays: [a, b]
  links:
    - {between: [a, r0-0, b], rtt: 80ms, cost: 10}
    - {between: [a, r0-1, b], rtt: 80ms, cost: 10}
    - {between: [a, r0-2, b], rtt: 80ms, cost: 10}
channels:
  - {name: tv, count: 8, bitrate: 3Mbit, sources: [{at: [a]}, {at: [b], cost: 100, skew: -200ms..200ms}]}
viewers:
  - &near
    name: near
    count: 78
    at: [r0]
    fallback: [r0]
    zipf: 0.8
    hot: 40%
    quic: 25%
    websocket: 15%
    webtransport: 15%
    join: 3s..15s
    line: {rtt: 10ms}
  - {<<: *near, name: middle, line: {rtt: 40ms, loss: 0.3%}}
  - {<<: *near, name: far, line: {rtt: 80ms, loss: 1%}}
faults:
  - {name: hottest source killed, do: kill, sources: {channels: [tv/0]}, at: 20s, position: 95%, for: 2s}
  - {name: edge crashes, do: kill, relays: [r0-2], at: 36s, position: 95%, for: 40s}
  - {name: hottest source stalls, do: stall, sources: {channels: [tv/0]}, at: 48s, position: 95%, for: 2s, then: jump}
  - {name: every active source killed, do: kill, sources: {}, at: 68s, position: 95%, for: 7s}
  - {name: edge pauses, do: pause, relays: [r0-1], at: 128s, position: 95%, for: 7s} # once the load has evened out
