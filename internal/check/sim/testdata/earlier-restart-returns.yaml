# A count that restarted earlier is ahead, and comes back. It does not disturb viewers of the later one.
mesh:
  links:
    - {between: [r1, r0], cost: 2, rtt: 10ms}
    - {between: [r7, r1], rtt: 6ms}
    - {between: [r2, r4], rtt: 6ms}
    - {between: [r4, r7], rtt: 2ms}
channels:
  - path: news/one
    group: 500ms
    frames: 10
    sources:
      - {name: main, at: [r4], guessed: true}
      - {name: spare, at: [r0], guessed: true}
viewers:
  - {at: [r2], join: 1.719s}
faults:
  - {do: renumber, sources: {name: spare}, at: 10.565s, for: 24.75s}
  - {do: renumber, sources: {name: main}, at: 13.573s}
  - {do: drop, sources: {name: spare}, at: 14.045s, for: 3.4s}
