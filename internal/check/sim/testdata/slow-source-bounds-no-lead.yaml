# The copy's own source is further behind than skew, so the whole margin is held against it.
mesh:
  links:
    - {between: [r1, r0], rtt: 10ms}
    - {between: [r2, r0], free: true}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r2], guessed: true}
      - {name: spare, at: [r1], guessed: true}
viewers:
  - {at: [r0], join: 16.696s, budget: 3.5s}
faults:
  - {do: slow, sources: {name: main}, at: 10.13s, for: 8.334s}
  - {do: slow, sources: {name: main}, at: 13.257s, for: 579ms, then: jump}
