# What a source's former count showed says nothing about its lead in the new one.
mesh:
  links:
    - {between: [r2, r0], cost: 5, rtt: 18ms}
channels:
  - path: news/one
    group: 500ms
    frames: 10
    sources:
      - {name: main, at: [r2], skew: 401ms, guessed: true}
      - {name: spare, at: [r2], guessed: true}
viewers:
  - {at: [r2], join: 2.619s}
  - {at: [r0], join: 17.555s}
faults:
  - {do: renumber, sources: {name: main}, at: 12.914s, for: 50ms}
  - {do: renumber, sources: {name: spare}, at: 7.817s, for: 25.169s, offset: 95000000}
