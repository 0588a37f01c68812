# A cache that was kept for a shorter budget has a hole. A joiner with a long budget starts after it.
mesh:
  links:
    - {between: [r2, r0], rtt: 10ms}
    - {between: [r3, r1], rtt: 18ms}
    - {between: [r0, r3]}
channels:
  - path: news/one
    group: 500ms
    sources:
      - {name: main, at: [r2]}
      - {name: spare, at: [r1]}
viewers:
  - {at: [r0], join: 1.208s}
  - {at: [r3], join: 16.829s, budget: 10s, expect: spare}
  - {at: [r1], join: 13.103s, budget: 10s}
faults:
  - {do: drop, sources: {name: main}, at: 10.376s, for: 3.433s}
