# A half-speed source has just taken over. One late copy on a healthy standby must not hide the rest.
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
    - {between: [r2, r1], rtt: 2ms}
    - {between: [r3, r1], rtt: 14ms}
    - {between: [r4, r0], rtt: 10ms}
channels:
  - path: news/one
    group: 1s
    frames: 10
    sources:
      - {name: main, at: [r4], cost: 2, skew: 166ms, guessed: true}
      - {name: spare, at: [r2], cost: 2, skew: 232ms, guessed: true, batch: 10}
viewers:
  - {at: [r4], join: 20.617s, budget: 10s}
faults:
  - {do: slow, sources: {name: main}, at: 20.869s, for: 24.385s}
  - {do: cut-one-way, links: [[r1, r2]], at: 26.485s, for: 2.639s}
