# The source that took over has supplied nothing yet, so it is no reason to pass over the earlier groups of another.
mesh:
  links:
    - {between: [r1, r0], rtt: 2ms}
    - {between: [r2, r1], rtt: 12ms}
    - {between: [r4, r1], rtt: 6ms}
    - {between: [r5, r0], rtt: 8ms}
    - {between: [r4, r0], rtt: 8ms}
    - {between: [r2, r5], rtt: 2ms}
channels:
  - path: news/one
    group: 500ms
    sources:
      - {name: main, at: [r4]}
      - {name: spare, at: [r2], skew: 414ms}
      - {name: third, at: [r2]}
viewers:
  - {at: [r2], join: 2.115s}
faults:
  - {do: drop, sources: {name: third}, at: 10.088s, for: 1.538s}
  - {do: stall, sources: {name: spare}, at: 10.913s, for: 12.585s}
  - {do: cut, links: [[r2, r5]], at: 10.913s, for: 3.647s}
  - {do: cut, links: [[r1, r4]], at: 11.175s, for: 24.807s}
