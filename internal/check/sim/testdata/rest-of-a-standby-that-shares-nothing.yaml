# The local source is too late for this budget. The other's link recovers, and its route must not rest on while viewers have nothing.
mesh:
  links:
    - {between: [r1, r0], rtt: 10ms}
    - {between: [r2, r0], rtt: 26ms}
    - {between: [r0, r3], rtt: 12ms}
channels:
  - path: news/one
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r1]}
      - {name: spare, at: [r2], cost: 2, batch: 10}
viewers:
  - {at: [r1], join: 1.356s}
  - {at: [r3], join: 4.212s, leave: 4.732s}
  - {at: [r2], join: 11.283s, budget: 3.5s}
faults:
  - {do: slow, links: [[r1, r0]], at: 11.871s, for: 23.029s, rate: 18.432kbit}
  - {do: lag, sources: {name: spare}, at: 11.871s, by: 310ms}
  - {do: stall, sources: {name: spare, track: video}, at: 13.027s, for: 1.908s}
  - {do: power-off, relays: [r2], at: 13.027s, for: 84ms}
