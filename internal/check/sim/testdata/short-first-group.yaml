# A standby's only whole group is a short one. It must not set the track's period.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
    - {between: [edge, b], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], skew: 200ms, guessed: true}
      - {name: spare, at: [b], cost: 1, guessed: true}
viewers:
  - {at: [edge], join: 1s, expect: main}
faults:
  - {do: kill, sources: {name: spare}, for: 11s}
  - {do: exit, sources: {name: spare}, at: 12.8s, for: 700ms}
