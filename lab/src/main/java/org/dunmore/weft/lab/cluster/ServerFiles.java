package org.dunmore.weft.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.crypto.CertificateAuthority;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.lab.network.Link;
import org.dunmore.weft.lab.network.Network;
import org.dunmore.weft.lab.network.ServerAddresses;
import org.dunmore.weft.server.config.FirstStartFile;
import org.dunmore.weft.server.config.PemFiles;
import org.dunmore.weft.server.config.TextFiles;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.toml.TomlMapper;

/** Lays out a cluster's directory: keys, certificates and a configuration file for each server. */
final class ServerFiles {

    private final Path directory;
    private final ClusterSpec spec;
    private final Map<Integer, ThrottledImage> throttledImages = new ConcurrentHashMap<>();
    private final Network network;

    ServerFiles(Path directory, ClusterSpec spec, Network network) {
        this.directory = directory;
        this.spec = spec;
        this.network = network;
    }

    Path getRootCertificateFile() {
        return directory.resolve("root.crt");
    }

    Path getServerDirectory(int index) {
        return directory.resolve("servers").resolve(Integer.toString(index));
    }

    Path getConfigFile(int index) {
        return getServerDirectory(index).resolve("weft.toml");
    }

    Path getLogFile(int index) {
        return getServerDirectory(index).resolve("server.log");
    }

    Path getDataDirectory(int index) {
        return (hasLoopDisk(index) ? getLoopDisk(index).mountDirectory() : getServerDirectory(index)).resolve("data");
    }

    boolean hasLoopDisk(int index) {
        return spec.powerLossServers.contains(index) || spec.diskSpeeds.containsKey(index);
    }

    /** Applies or lifts {@link ClusterSpec#diskSpeeds}. */
    void throttleDisks(boolean isThrottled) {
        throttledImages.forEach((index, image) -> image.setSpeed(isThrottled ? spec.diskSpeeds.get(index) : null));
    }

    LoopDisk getLoopDisk(int index) {
        return new LoopDisk(
                getServerDirectory(index).resolve("disk.img"),
                getServerDirectory(index).resolve("disk"));
    }

    Path getSnapshotDirectory(int index) {
        return getServerDirectory(index).resolve("snapshot");
    }

    ServerEndpoint buildEndpoint(int index) {
        ServerAddresses addresses = network.getAddresses(index);
        return new ServerEndpoint(
                index,
                "s" + index + ".weft.test",
                URI.create("http://" + addresses.client()),
                URI.create("http://" + addresses.admin()),
                HexFormat.of().formatHex(deriveSecret("admin token " + index)));
    }

    void createFiles() throws IOException {
        CertificateAuthority authority = new CertificateAuthority(SigningKey.fromSeed(deriveSecret("root key")));
        PemFiles.writeCertificate(getRootCertificateFile(), authority.createRootCertificate());
        for (int index : spec.listLocalIndexes()) {
            Path serverDirectory = Files.createDirectories(getServerDirectory(index));
            if (spec.powerLossServers.contains(index)) {
                getLoopDisk(index).createFileSystem();
            } else if (hasLoopDisk(index)) {
                throttledImages.put(index, getLoopDisk(index).createThrottledFileSystem());
            }
            ServerEndpoint endpoint = buildEndpoint(index);
            SigningKey key = SigningKey.fromSeed(deriveSecret("server key " + index));
            PemFiles.writePrivateKey(serverDirectory.resolve("server.key"), key);
            FirstStartFile.fromKeyFile(serverDirectory.resolve("server.key")).createFile();
            PemFiles.writeCertificate(
                    serverDirectory.resolve("server.crt"),
                    authority
                            .issueCertificate(endpoint.name(), key.getPublicKey(), 1)
                            .encoded());
            TextFiles.createSecret(serverDirectory.resolve("admin.token"), endpoint.adminToken() + "\n");
            TomlMapper.shared().writeValue(getConfigFile(index), buildConfig(index));
        }
    }

    private ObjectNode buildConfig(int index) {
        ServerAddresses addresses = network.getAddresses(index);
        ObjectNode config = TomlMapper.shared()
                .createObjectNode()
                .put("data_directory", getDataDirectory(index).toString())
                .put("root_certificate_file", getRootCertificateFile().toString())
                .put("certificate_file", "server.crt")
                .put("key_file", "server.key");
        ObjectNode federation = config.putObject("federation")
                .put("listen", addresses.federationListen())
                .put("metered", spec.metered.contains(index));
        federation.putPOJO(
                "addresses", spec.natServers.contains(index) ? List.of() : List.of(addresses.federationPublic()));
        federation.putPOJO(
                "seeds",
                spec.listSeedServers().stream()
                        .filter(seed -> seed != index)
                        .map(seed -> network.getAddresses(seed).federationPublic())
                        .toList());
        spec.sites.forEach((site, indexes) -> {
            if (spec.labelSites && indexes.contains(index)) {
                federation.put("site", site);
            }
            if (spec.stateLinkRates && indexes.contains(index)) {
                findHighestRate(link -> link.firstSite().equals(site))
                        .ifPresent(rate -> federation.put("uplink_mbit_s", rate));
                findHighestRate(link -> link.secondSite().equals(site))
                        .ifPresent(rate -> federation.put("downlink_mbit_s", rate));
            }
        });
        config.putObject("client")
                .put("listen", addresses.client())
                .put("registration", "open")
                .put("rate_limit", false);
        config.putObject("admin").put("listen", addresses.admin()).put("token_file", "admin.token");
        return config;
    }

    private OptionalDouble findHighestRate(Predicate<Link> directionFilter) {
        return spec.links.stream()
                .flatMap(link -> Stream.of(link, link.reverse()))
                .filter(directionFilter)
                .mapToDouble(Link::megabitsPerSecond)
                .max();
    }

    private byte[] deriveSecret(String purpose) {
        return Sha256.hash((spec.seed + " " + purpose).getBytes(UTF_8));
    }
}
