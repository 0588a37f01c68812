# Whichever source was asked last has the shortest queue. That is no reason for them to take turns.
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
    - {between: [r2, r0]}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r0], guessed: true}
      - {name: spare, at: [r2], guessed: true}
      - {name: third, at: [r0], guessed: true}
viewers:
  - {at: [r1], join: 35ms}
faults:
  - {do: slow, links: [[r1, r0]], at: 12.32s, rate: 36.864kbit}
