about: >
  The only relay of viewers on QUIC restarts at once. Nothing tells them, so they
  must send it something soon enough to be told.
duration: 20s
mesh: {relays: [in, edge], links: [{between: [edge, in]}]}
channels:
  - {name: tv, count: 20, stagger: true, sources: [{at: [in]}]}
viewers:
  - {count: 20, at: [edge], stock: 100%, quic: 100%}
  - {count: 20, at: [edge], quic: 100%}
faults:
  - {do: kill, relays: [edge], at: 8s, for: 100ms}
