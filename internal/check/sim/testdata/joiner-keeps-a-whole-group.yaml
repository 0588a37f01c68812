# The best source restarts from 0 while a joiner holds a whole group from the other.
mesh:
  links:
    - {between: [r1, r0], rtt: 10ms}
    - {between: [r3, r0], rtt: 10ms}
    - {between: [r4, r3], rtt: 6ms}
    - {between: [r5, r0], rtt: 8ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r4], skew: 310ms, guessed: true}
      - {name: spare, at: [r5], skew: 432ms, guessed: true}
viewers:
  - {at: [r1], join: 490ms}
  - {at: [r0], join: 17.851s, budget: 10s}
faults:
  - {do: renumber, sources: {name: main}, at: 16.772s, for: 670ms, offset: 15000000}
  - {do: renumber, sources: {name: main}, at: 16.772s, for: 175ms, offset: 60000000}
  - {do: renumber, sources: {name: spare}, at: 20.307s, for: 9s}
  - {do: renumber, sources: {name: spare}, at: 14.303s, for: 3.147s}
