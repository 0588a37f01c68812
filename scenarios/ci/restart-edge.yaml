about: >
  The only relay of stock viewers on QUIC restarts at once. Nothing tells them, so
  their connections must time out soon enough.
duration: 20s
mesh: {relays: [in, edge], links: [{between: [edge, in]}]}
channels:
  - {name: tv, count: 20, stagger: true, sources: [{at: [in]}]}
viewers:
  - {count: 20, at: [edge], stock: 100%, quic: 100%}
faults:
  - {do: kill, relays: [edge], at: 8s, for: 100ms}
