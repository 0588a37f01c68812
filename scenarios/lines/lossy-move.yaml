about: >
  Library viewers of a lone source, on a wide line with 1% loss, have to move twice.
duration: 60s
mesh:
  relays: [in-a, a, b, c]
  links: [{between: [a, in-a]}, {between: [b, in-a]}, {between: [c, in-a]}]
channels:
  - {name: tv, tracks: [u,v,w,x,y,z], bitrate: 200kbit, sources: [{at: [in-a]}]}
viewers:
  - {name: v, count: 8, at: [a], fallback: [b, c], join: 3s..5s, quic: 50%, line: {rate: 12Mbit, rtt: 80ms, loss: 1%}}
faults:
  - {do: pause, relays: [a], at: 25s, position: 90%, for: 8s}
  - {do: pause, relays: [b], at: 42s, position: 10%, for: 6s}
