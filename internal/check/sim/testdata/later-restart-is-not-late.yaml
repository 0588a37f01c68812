# Both sources restart from 0, 3 s apart. When the first leaves, the second
# is not 3 s late, whatever a passing edge has told its ingress.
mesh:
  links:
    - {between: [r1, r0], cost: 5, rtt: 26ms}
    - {between: [r2, r0], cost: 2, rtt: 12ms}
    - {between: [r3, r0], rtt: 6ms}
    - {between: [r1, r3], cost: 5, rtt: 14ms}
channels:
  - path: news/one
    group: 1s
    frames: 10
    sources:
      - {name: main, at: [r0], cost: 1, guessed: true, unstamped: true, batch: 2, jitter: 10ms}
      - {name: spare, at: [r3], guessed: true, jitter: 35ms}
viewers:
  - {at: [r3], join: 1.824s}
  - {at: [r2], join: 27.716s, leave: 27.845s, budget: 10s}
faults:
  - {do: renumber, sources: {name: spare}, at: 12.662s, for: 27.164s}
  - {do: cut, links: [[r0, r3]], at: 15.447s}
  - {do: renumber, sources: {name: main}, at: 15.779s}
