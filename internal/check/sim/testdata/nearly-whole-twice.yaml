# One group that was cut a little short does not make the next pass for whole.
mesh:
  links:
    - {between: [r1, r0], free: true, rtt: 4ms}
    - {between: [r3, r1], free: true, rtt: 2ms}
channels:
  - path: news/one
    frames: 20
    sources:
      - {name: main, at: [r3], skew: 279ms, guessed: true}
      - {name: spare, at: [r0], skew: 483ms, guessed: true}
viewers:
  - {at: [r1], join: 461ms}
faults:
  - {do: truncate, sources: {name: main}, at: 8.005s, finish: true}
  - {do: truncate, sources: {name: main}, at: 4.056s, finish: true}
