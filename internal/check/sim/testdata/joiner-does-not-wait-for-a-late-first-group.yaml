# A joiner has lost a second to a cut link, and the best source has yet to begin its first group.
# The standby has one.
mesh:
  links:
    - {between: [r1, r0], rtt: 10ms}
    - {between: [r2, r1], cost: 2, rtt: 4ms}
    - {between: [r3, r0], rtt: 10ms}
    - {between: [r4, r0], rtt: 2ms}
    - {between: [r5, r3], cost: 5, rtt: 4ms}
    - {between: [r3, r2], rtt: 8ms}
channels:
  - path: news/one
    frames: 20
    sources:
      - {name: main, at: [r4], cost: 2, skew: 236ms, guessed: true}
      - {name: spare, at: [r4], guessed: true, batch: 10}
viewers:
  - {at: [r5], join: 2.633s}
  - {at: [r1], join: 20.972s}
faults:
  - {do: exit, sources: {name: main}, at: 6.011s, for: 14.329s}
  - {do: cut, links: [[r1, r0]], at: 20.972s}
