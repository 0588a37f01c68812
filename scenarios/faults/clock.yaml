about: >
  A relay's wall clock steps. The drill sets no clock: run it across machines,
  and step the clocks of these relays' machines yourself at these times. Joins,
  a failover and a stale backlog then show whether ages are still right.
duration: 80s
mesh:
  relays: [in-a, in-b, transit-a, transit-b, edge-a, edge-b]
  links:
    - {between: [in-a, transit-a], rtt: 20ms}
    - {between: [in-b, transit-b], rtt: 20ms}
    - {between: [in-a, transit-b], rtt: 20ms, cost: 3}
    - {between: [in-b, transit-a], rtt: 20ms, cost: 3}
    - {between: [edge-a, transit-a], rtt: 60ms}
    - {between: [edge-a, transit-b], rtt: 60ms}
    - {between: [edge-b, transit-a], rtt: 60ms}
    - {between: [edge-b, transit-b], rtt: 60ms}
channels:
  - &pair
    name: tv
    count: 20
    stagger: true
    sources: [{at: [in-a]}, {at: [in-b], cost: 100, skew: -500ms..500ms}]
viewers:
  - {count: 40, at: [edge-a, edge-b], delivery: whole, quic: 25%, websocket: 15%}
  - {count: 40, at: [edge-a, edge-b], delivery: stream, quic: 25%, websocket: 15%}
  - {count: 40, at: [edge-a, edge-b], stock: 100%, quic: 25%, websocket: 25%}
  - {count: 40, at: [edge-a, edge-b], stock: 50%, join: 10s..50s, change: 5s..15s}
faults:
  - {name: ingress clock steps, do: step-clock, relays: [in-a], at: 10s, outside: true}
  - {name: transit clock steps, do: step-clock, relays: [transit-a], at: 25s, outside: true}
  - {name: edge clock steps, do: step-clock, relays: [edge-a], at: 40s, outside: true}
  - {name: source dies, do: kill, sources: {}, at: 48s, for: 4s}
  - {name: both stall then backlog, do: stall, sources: {role: both}, at: 60s, for: 8s}
