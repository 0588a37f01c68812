# The only other path is so long that its report of the group's end would come too late to ask.
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms}
    - {between: [r2, r0], rtt: 14ms}
    - {between: [r3, r2], rtt: 10ms}
    - {between: [r1, r3], rtt: 20ms}
channels:
  - path: news/one
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r3]}
viewers:
  - {at: [r0], join: 1.256s}
faults:
  - {do: slow, links: [[r1, r3]], at: 17.852s, for: 18.655s, by: 368ms}
  - {do: slow, links: [[r3, r2]], at: 19.937s, rate: 10.24kbit}
