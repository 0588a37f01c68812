# After an outage, the oldest group that is barely within the budget is not worth sending.
mesh:
  links:
    - {between: [r1, r0], cost: 5, rtt: 10ms}
    - {between: [r3, r2], rtt: 2ms}
    - {between: [r3, r1], rtt: 8ms}
channels:
  - path: news/one
    group: 500ms
    frames: 10
    sources:
      - {name: main, at: [r1], guessed: true, unstamped: true, jitter: 10ms}
viewers:
  - {at: [r3], join: 1.837s}
  - {at: [r2], join: 18.595s}
faults:
  - {do: lag, sources: {name: main}, at: 12.595s, by: 174ms}
  - {do: isolate, relays: [r2], at: 21.802s, for: 9.622s}
