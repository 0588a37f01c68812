FROM --platform=$BUILDPLATFORM golang:1.26 AS build
ARG TARGETARCH
ARG VERSION
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN scripts/build "$TARGETARCH" "$VERSION" /hitless && mkdir /state

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /hitless /hitless
COPY --from=build --chown=65532:65532 /state /var/lib/hitless
USER 65532:65532
ENV HITLESS_CONFIG=/etc/hitless/mesh.yaml
# A relay keeps its file of takes here.
ENV STATE_DIRECTORY=/var/lib/hitless
VOLUME /var/lib/hitless
EXPOSE 4443/tcp 4443/udp 8890/udp 1935/tcp
ENTRYPOINT ["/hitless"]
CMD ["relay"]
