# Two sources spoil the same group, and the third is behind slow links. Detours go to the source that has it.
mesh:
  links:
    - {between: [r1, r0], rtt: 10ms}
    - {between: [r2, r0], rtt: 8ms}
    - {between: [r3, r1], rtt: 8ms}
    - {between: [r4, r1], rtt: 10ms}
    - {between: [r7, r1], cost: 100, rtt: 6ms}
    - {between: [r7, r3], rtt: 10ms}
    - {between: [r1, r2], rtt: 4ms}
    - {between: [r2, r4], rtt: 4ms}
    - {between: [r4, r7], rtt: 4ms}
channels:
  - path: news/one
    sources:
      - {name: main, at: [r4]}
      - {name: spare, at: [r4]}
      - {name: third, at: [r3], cost: 2}
viewers:
  - {at: [r0], join: 989ms}
faults:
  - {do: slow, links: [[r1, r3]], at: 11.603s, rate: 2.56kbit}
  - {do: truncate, sources: {name: spare}, at: 13.951s}
  - {do: slow, links: [[r4, r7]], at: 11.901s, for: 8.077s, rate: 46.08kbit}
  - {do: stall, sources: {name: main}, at: 11.926s, for: 349ms, then: jump}
  - {do: slow, links: [[r7, r1]], at: 12.032s, for: 1.732s, rate: 2.56kbit}
