# Two sources restart from 0, seconds apart. Viewers who start on the later count are not dated by the earlier.
mesh:
  links:
    - {between: [r3, r0], cost: 100, rtt: 8ms}
    - {between: [r5, r3], rtt: 8ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r0], guessed: true}
      - {name: spare, at: [r3], guessed: true}
viewers:
  - {at: [r5], join: 2.496s}
faults:
  - {do: renumber, sources: {name: spare}, at: 5.551s}
  - {do: renumber, sources: {name: main}, at: 12.216s, for: 29.394s}
  - {do: slow, sources: {name: spare}, at: 12.012s, for: 6.404s, then: jump}
