package org.dunmore.weft.lab.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.dunmore.weft.core.crypto.CertificateAuthority;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.serverlog.RecoveryKey;

/** The keys of simulated servers. All simulations share them, because issuing one costs as much as many steps. */
public final class Identities {
    public static final CertificateAuthority AUTHORITY = new CertificateAuthority(deriveKey("root"));
    public static final RecoveryKey RECOVERY_KEY = RecoveryKey.parseKey("0000-".repeat(9) + "60DA");

    private static final Map<String, ServerIdentity> IDENTITIES = new ConcurrentHashMap<>();

    private Identities() {}

    static ServerIdentity getIdentity(String name, int generation) {
        return IDENTITIES.computeIfAbsent(name + "/" + generation, label -> {
            SigningKey key = deriveKey(label);
            return new ServerIdentity(AUTHORITY.issueCertificate(name, key.getPublicKey(), generation), key);
        });
    }

    private static SigningKey deriveKey(String label) {
        return SigningKey.fromSeed(Sha256.hash(label.getBytes(UTF_8)));
    }
}
