# The two sources cost the same, and the damping of the one with more hops ends first.
mesh:
  links:
    - {between: [r3, r2]}
    - {between: [r6, r1], rtt: 2ms}
    - {between: [r6, r2], rtt: 10ms}
channels:
  - path: news/one
    sources:
      - {name: main, at: [r6], cost: 1, skew: 102ms}
      - {name: spare, at: [r1], skew: 440ms}
viewers:
  - {at: [r2], join: 41.092s}
faults:
  - {do: drop, sources: {name: spare}, at: 10.444s, for: 2.773s}
  - {do: drop, sources: {name: spare}, at: 15.505s, for: 3.55s}
  - {do: drop, sources: {name: spare}, at: 36.024s, for: 3.104s}
  - {do: drop, sources: {name: main}, at: 9.194s, for: 3.726s}
  - {do: drop, sources: {name: main}, at: 17.386s, for: 4.784s}
  - {do: drop, sources: {name: main}, at: 44.651s, for: 1.348s}
