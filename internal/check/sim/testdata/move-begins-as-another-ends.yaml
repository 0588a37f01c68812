# One move ends just as the next begins, and the file has the later one first. The source is then at r1, so r0 is not needed.
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r5, r1], rtt: 16ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 1s
    frames: 1
    keyframe: 1
    sources:
      - {name: main, at: [r0]}
viewers:
  - {at: [r5], join: 1.396s}
faults:
  - {do: move, sources: {name: main}, at: 6.262s, for: 35.64s, to: r1}
  - {do: isolate, relays: [r0], at: 40.849s, for: 15.519s}
  - {do: move, sources: {name: main}, at: 4.784s, for: 1.478s, to: r1}
