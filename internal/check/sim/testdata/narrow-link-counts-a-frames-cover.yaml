# The standby's copy would miss the budget by less than the time that its first frame covers, so the link must give it up.
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms}
    - {between: [r4, r1], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r4], skew: 282ms}
      - {name: spare, at: [r1], skew: 282ms}
viewers:
  - {at: [r0], join: 6.778s, budget: 3.5s}
faults:
  - {do: omit, sources: {name: spare, track: video}, at: 12.156s, for: 8.484s}
  - {do: slow, links: [[r4, r1]], at: 7.781s, rate: 28.285kbit}
