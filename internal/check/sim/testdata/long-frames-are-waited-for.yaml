# With a frame a second, a frame that is a little late in mid-group is waited for like any other.
# A second copy would fill the narrow link.
mesh:
  links:
    - {between: [r1, r0], rtt: 16ms}
    - {between: [r2, r1], rtt: 10ms}
    - {between: [r3, r0], rtt: 8ms}
    - {between: [r4, r1], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r4]}
      - {name: spare, at: [r3]}
viewers:
  - {at: [r2], join: 2.228s}
faults:
  - {do: slow, links: [[r2, r1]], at: 3.083s, rate: 3.552kbit}
