# Each twin is a scenario, with the mesh and the faults of the run of that name in test/promises.
# Source a is its main source, and b its backup.
parts:
  - &ladder
    duration: 50s
    mesh: {links: [{between: [e1, t1, i1, i2, t2, e1], rtt: 20ms}, {between: [t1, e2, t2], rtt: 20ms}]}
    channels:
      - &declared {name: declared, count: 3, stagger: true, sources: [{at: [i1]}, {at: [i2], cost: 100, skew: -400ms..400ms}]}
      - {name: undeclared, count: 2, stagger: true, sources: [{at: [i1], guessed: true}, {at: [i2], cost: 100, skew: -400ms..400ms, guessed: true}]}
    viewers:
      - &any {count: 10, at: [e1], fallback: [e2], join: 2s..4s, quic: 25%, websocket: 25%, webtransport: 25%}
      - {<<: *any, delivery: stream}
      - {<<: *any, delivery: whole}
      - {<<: *any, budget: 3s}
      - {<<: *any, line: {rtt: 80ms}}
      - {<<: *any, change: 1s..12s, stock: 50%}
      - {<<: *any, stock: 100%}
  - &chain
    duration: 50s
    mesh: {links: [{between: [e1, t1, i1], rtt: 20ms}]}
    channels: [{<<: *declared, sources: [{at: [i1]}]}]
    viewers: [{<<: *any, count: 30, fallback: [e1], stock: 40%}]
  - &lone
    <<: *ladder
    channels: [{<<: *declared, sources: [{at: [i1], fallback: [i2]}]}]
  - &heavy {name: heavy, bitrate: 500kbit, sources: [{at: [i1]}]}
  - &fork
    <<: *ladder
    mesh: {links: [{between: [e1, i1, e2], rtt: 20ms}]}
    channels: [*heavy]
  - &hub
    <<: *chain
    mesh: {links: [{between: [e1, t1, i1, e6], rtt: 20ms}, {between: [e2, t1, e3], rtt: 20ms}, {between: [e4, t1, e5], rtt: 20ms}]}
    viewers: [{<<: *any, count: 30, fallback: [e2, e3, e4, e5, e6], stock: 20%}]
  - &crowd
    <<: *ladder
    duration: 40s
    viewers:
      - {<<: *any, count: 960, join: 4s..12s, stock: 12%}
      - {<<: *any, count: 240, join: 4s..12s, at: [e2], fallback: [e1]}
twins:
  source-stalls:
    <<: *ladder
    faults:
      - {do: stall, sources: {name: a}, at: 12s, for: 7s}
      - {do: stall, sources: {name: b}, at: 25s, for: 6s, then: jump}
  lost-then-clean:
    <<: *ladder
    faults: [{do: kill, sources: {name: a}, at: 10s}, {do: exit, sources: {name: b}, at: 16s}]
  three-at-once:
    <<: *ladder
    faults:
      - {do: stall, sources: {name: a}, at: 13s, for: 7s}
      - {do: kill, relays: [t2], at: 13.3s}
      - {do: pause, relays: [e1], at: 13.6s, for: 6.4s}
  edge-restarts-at-once:
    <<: *chain
    faults: [{do: kill, relays: [e1], at: 10s, every: 8.7s, until: 28s, for: 50ms}]
  edge-crashes:
    <<: *crowd
    faults: [{do: kill, relays: [e1], at: 16s, for: 4s}, {do: kill, relays: [e2], at: 26s}]
  edge-pauses:
    <<: *crowd
    faults: [{do: pause, relays: [e1], at: 16s, for: 6s}, {do: kill, relays: [e2], at: 27s}]
  second-fault:
    <<: *ladder
    faults:
      - {do: kill, sources: {name: a}, at: 12s, for: 7s}
      - {do: pause, relays: [t2], at: 12.3s, for: 5.7s}
      - {do: stall, sources: {name: a}, at: 26.5s, for: 6.9s}
      - {do: kill, relays: [e1], at: 27.2s, for: 5.8s}
      - {do: kill, sources: {name: b}, at: 38s}
  three-sources:
    <<: *ladder
    duration: 63s
    channels: [{<<: *declared, sources: [{at: [i1]}, {at: [i2], cost: 100, skew: -400ms..400ms}, {at: [t2], cost: 200}]}]
    faults:
      - {do: stall, sources: {name: a}, at: 12s, for: 10s}
      - {do: kill, sources: {name: b}, at: 12.4s, for: 10.6s}
      - {do: stall, sources: {name: c}, at: 30s, for: 10s}
      - {do: pause, relays: [i1], at: 30.2s, for: 11.8s}
      - {do: exit, sources: {name: a}, at: 50s}
      - {do: stall, sources: {name: b}, at: 50.5s}
  drains-in-faults:
    <<: *ladder
    faults:
      - {do: pause, relays: [t2], at: 12s, for: 4s}
      - {do: drain, relays: [t1], at: 12.5s, for: 9.5s}
      - {do: kill, relays: [e2], at: 30s, for: 6s}
      - {do: drain, relays: [e1], at: 30.2s, for: 6s}
  partitions:
    <<: *ladder
    duration: 72s
    faults:
      - {do: cut, links: [[e1, t2], [e2, t1]], at: 12s}
      - {do: cut, links: [[e2, t2]], at: 12s, for: 14s}
      - {do: cut, links: [[e1, t1]], at: 12s, for: 25s}
      - {do: cut, links: [[t2, i2]], at: 36s, for: 24s}
      - {do: cut, links: [[t1, i1]], at: 46s}
  every-edge-is-silent:
    <<: *ladder
    faults:
      - {do: pause, relays: [e1], at: 12s, for: 28s}
      - {do: pause, relays: [e2], at: 12s, for: 14s}
      - {do: pause, relays: [e2], at: 36s}
  every-relay-pauses:
    <<: *ladder
    faults: [{do: pause, relays: [all], at: 12s, for: 6s}]
  most-edges-are-cut-off:
    <<: *hub
    faults: [{do: kill, relays: [t1], at: 12s}]
  one-of-six-edges-heals:
    <<: *hub
    faults:
      - {do: cut, links: [[e1, t1], [e2, t1], [e4, t1], [e5, t1], [e6, i1]], at: 12s}
      - {do: cut, links: [[e3, t1]], at: 12s, for: 28s}
  ends-behind-a-partition:
    <<: *ladder
    duration: 122s
    mesh: {links: [{between: [i1, t1, e1, t2, i2], rtt: 20ms}, {between: [t1, e2, t2], rtt: 20ms}]}
    faults:
      - {do: cut, links: [[t1, i1]], at: 10s, for: 100s}
      - {do: exit, sources: {name: b}, at: 14s, for: 12s}
      - {do: kill, relays: [e1, e2], at: 34s, for: 50ms}
      - {do: exit, sources: {name: b}, at: 40s}
  ends-as-an-ingress-pauses:
    <<: *ladder
    faults:
      - {do: exit, sources: {name: b}, at: 10s}
      - {do: pause, relays: [i1], at: 10.1s, for: 13.9s}
      - {do: exit, sources: {name: a}, at: 30s}
      - {do: kill, relays: [e1], at: 30.1s, for: 50ms}
  short-groups:
    <<: *ladder
    faults: [{do: truncate, sources: {name: a}, at: 14s}, {do: truncate, sources: {name: b}, at: 24s}]
  short-group-of-a-lone-source:
    <<: *chain
    faults: [{do: truncate, sources: {}, at: 14s}]
  lone-source-moves:
    <<: *lone
    faults:
      - {do: pause, relays: [i1], at: 12s, for: 10s}
      - {do: kill, relays: [i2], at: 30s, for: 2s}
      - {do: drain, relays: [i1], at: 40s}
  lone-sources-ingress-is-cut-off:
    <<: *lone
    faults: [{do: isolate, relays: [i1], at: 14s}]
  backlog-on-a-narrow-link:
    <<: *chain
    channels: [*heavy]
    faults: [{do: slow, links: [[e1, t1]], rate: 700kbit, at: 6s}, {do: stall, sources: {}, at: 12s, for: 5s}]
  move-to-a-narrow-link:
    <<: *fork
    faults: [{do: slow, links: [[e2, i1]], rate: 2Mbit, at: 6s}, {do: kill, relays: [e1], at: 40s}]
  edges-link-slows:
    <<: *fork
    viewers: [*any, {<<: *any, delivery: whole}, {<<: *any, line: {rtt: 80ms}}]
    faults: [{do: slow, links: [[e1, i1]], rate: 330kbit, at: 10s}]
  returns-behind-a-cut:
    <<: *chain
    faults: [{do: exit, sources: {}, at: 10s, for: 8.5s}, {do: cut, links: [[e1, t1]], at: 18s, for: 10s}]
