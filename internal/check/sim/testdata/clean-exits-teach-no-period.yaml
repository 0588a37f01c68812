# A standby that has shown only groups cut by clean exits dates nothing by their length.
mesh:
  links:
    - {between: [r1, r0], rtt: 10ms}
    - {between: [r2, r1], cost: 100, rtt: 8ms}
    - {between: [r4, r1], free: true, rtt: 8ms}
    - {between: [r5, r4]}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r5], guessed: true}
      - {name: spare, at: [r0], skew: 283ms, guessed: true, batch: 10}
viewers:
  - {at: [r2], join: 2.457s}
faults:
  - {do: exit, sources: {name: spare}, at: 3.961s, for: 2.131s}
  - {do: exit, sources: {name: spare}, at: 8.093s, for: 7.04s}
