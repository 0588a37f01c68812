about: >
  An edge's one core is filled by viewers on QUIC, some of them on the worst lines that the promises cover.
  A neighbour dies and brings a tenth more. Then every active source stalls at a group's end.
duration: 30s
over_capacity: true
mesh:
  machine: {cores: 1, speed: 70%, egress: 30Gbit}
  public: true
  relays: [a, b, edge, edge-b]
  links: [{between: [a, edge, b], rtt: 80ms}, {between: [a, edge-b, b], rtt: 80ms}]
channels:
  - {name: tv, count: 20, bitrate: 3Mbit, frames: 60, sources: [{at: [a]}, {at: [b], cost: 100, skew: -100ms..100ms}]}
viewers:
  - {name: lossy, count: 20, at: [edge], fallback: [edge], spare: false, quic: 100%, zipf: 0.8, join: 1s..2s, line: {rate: 12Mbit, rtt: 80ms, loss: 1%}}
  - {name: staying, count: 300, at: [edge], fallback: [edge], spare: false, quic: 100%, zipf: 0.8, join: 2s..8s, line: {rate: 100Mbit, rtt: 20ms}}
  - {name: moving, count: 20, at: [edge-b], fallback: [edge], spare: false, quic: 100%, zipf: 0.8, join: 1s..4s, line: {rate: 100Mbit, rtt: 20ms}}
faults:
  - {do: kill, relays: [edge-b], at: 14s, position: 97%}
  - {do: stall, sources: {role: active}, at: 22s, position: 97%}
