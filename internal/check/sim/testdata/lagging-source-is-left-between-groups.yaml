# The source in use lags, behind a narrow link. A group of it that is all but here is not given up.
mesh:
  links:
    - {between: [edge, gateway, a], rtt: 8ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [a], skew: 345ms}
      - {name: spare, at: [a], cost: 2}
viewers:
  - {at: [edge], join: 1.587s}
faults:
  - {do: lag, sources: {name: main}, at: 11.259s, by: 524ms}
  - {do: slow, links: [[edge, gateway]], at: 1.655s, rate: 67.261kbit}
