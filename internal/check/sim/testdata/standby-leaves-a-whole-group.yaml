# Both sources exit, and only the standby had finished the group. Its ingress still has it.
mesh:
  links:
    - {between: [r2, r0], rtt: 4ms}
    - {between: [r5, r2], rtt: 8ms}
    - {between: [r6, r4], cost: 2, rtt: 2ms}
    - {between: [r1, r3], cost: 5, rtt: 6ms}
channels:
  - path: news/one
    frames: 20
    sources:
      - {name: main, at: [r0], guessed: true}
      - {name: spare, at: [r5], guessed: true, jitter: 35ms}
viewers:
  - {at: [r2], join: 1.148s}
faults:
  - {do: exit, sources: {name: spare}, at: 11.917s, for: 8.425s}
  - {do: exit, sources: {name: main}, at: 11.917s, for: 3.05s}
