# Word of a clean exit crosses a slow link long after routing has seen the source return.
mesh:
  links:
    - {between: [r1, r0], cost: 100, rtt: 38ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r0], cost: 2, guessed: true, unstamped: true}
viewers:
  - {at: [r1], join: 1.434s}
faults:
  - {do: slow, links: [[r0, r1]], at: 10.655s, rate: 1.024kbit}
  - {do: exit, sources: {name: main}, at: 21.556s, for: 210ms}
