# In the unpacked tarball: docker build -f deploy/docker/Dockerfile -t towline:0.5.0 .
FROM eclipse-temurin:25-jre
RUN useradd --uid 10001 --create-home --home-dir /var/lib/towline towline
COPY bin /opt/towline/bin
COPY lib /opt/towline/lib
COPY libexec /opt/towline/libexec
ENV PATH=/opt/towline/bin:$PATH
# Writes the class cache that shortens start-up.
RUN towline train
USER 10001
WORKDIR /var/lib/towline
ENTRYPOINT ["towline"]
CMD ["server", "/etc/towline/server.properties"]
