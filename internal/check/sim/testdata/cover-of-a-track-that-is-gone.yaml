# The main source has stopped offering the track, so its last group is of an earlier subscription, whose timescale is gone. A viewer then joins.
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r0]}
      - {name: spare, at: [r1]}
viewers:
  - {at: [r0], join: 15.091s}
faults:
  - {do: omit, sources: {name: main, track: video}, at: 13.329s, for: 7.147s}
