# Two groups cut alike make no period, against a whole one that had far more frames.
mesh:
  links:
    - {between: [r1, r0], free: true, rtt: 4ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r1], skew: 356ms, guessed: true}
      - {name: spare, at: [r1], guessed: true}
viewers:
  - {at: [r1], join: 470ms}
faults:
  - {do: exit, sources: {name: spare}, at: 2.318s, for: 2.096s}
  - {do: truncate, sources: {name: spare}, at: 6.316s, finish: true}
