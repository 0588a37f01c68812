# A standby that has only shown cut groups is dated far too early. That holds against it alone.
mesh:
  links:
    - {between: [r1, r0], free: true, rtt: 4ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r1], guessed: true}
      - {name: spare, at: [r1], guessed: true}
viewers:
  - {at: [r0], join: 470ms}
faults:
  - {do: exit, sources: {name: spare}, at: 726ms, for: 3.826s}
  - {do: truncate, sources: {name: spare}, at: 6.316s, finish: true}
