package org.dunmore.weft.server.transport;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.io.ByteArrayInputStream;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.Security;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.List;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.TrustRoot;
import org.dunmore.weft.federation.Protocol;
import org.jspecify.annotations.Nullable;

/** Mutual TLS 1.3 with federation certificates, as docs/spec/identity.md specifies it. See journal/tls.md. */
public final class FederationTls {
    static {
        // Omit handshake bytes that no peer uses. Without psk_key_exchange_modes a server sends no session ticket.
        System.setProperty("jdk.tls.client.useCompatibilityMode", "false");
        System.setProperty(
                "jdk.tls.client.disableExtensions", "psk_key_exchange_modes,status_request,signature_algorithms_cert");
        System.setProperty("jdk.tls.server.disableExtensions", "signature_algorithms_cert");
    }

    /** Offered only so that its servers complete the handshake, which gives their name and version. */
    private static final String FORMER_WIRE_FORMAT = "weft/2";

    private static final Pattern WIRE_FORMAT_PATTERN = Pattern.compile("weft/[0-9]{1,4}");

    private final TrustRoot trustRoot;
    private final SSLContext context;

    public FederationTls(ServerIdentity identity, TrustRoot trustRoot) {
        this.trustRoot = trustRoot;
        // The JDK's TLS takes its primitives from the first provider. Native ones are fast before the JIT has run.
        Security.insertProviderAt(AmazonCorrettoCryptoProvider.INSTANCE, 1);
        try {
            context = SSLContext.getInstance("TLSv1.3");
            context.init(
                    new KeyManager[] {new IdentityKeyManager(identity)},
                    new TrustManager[] {new RootTrustManager()},
                    null);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot initialize TLS", e);
        }
        context.getServerSessionContext().setSessionCacheSize(1);
        context.getClientSessionContext().setSessionCacheSize(1);
    }

    SSLEngine createEngine(boolean client) {
        SSLEngine engine = context.createSSLEngine();
        engine.setUseClientMode(client);
        SSLParameters parameters = new SSLParameters(new String[] {"TLS_AES_128_GCM_SHA256"}, new String[] {"TLSv1.3"});
        parameters.setNeedClientAuth(true);
        parameters.setApplicationProtocols(new String[] {Protocol.APPLICATION_PROTOCOL, FORMER_WIRE_FORMAT});
        parameters.setSignatureSchemes(new String[] {"ed25519"});
        parameters.setNamedGroups(new String[] {"x25519"});
        engine.setSSLParameters(parameters);
        engine.setHandshakeApplicationProtocolSelector((_, offered) -> selectWireFormat(offered));
        return engine;
    }

    private static @Nullable String selectWireFormat(List<String> offered) {
        return offered.contains(Protocol.APPLICATION_PROTOCOL)
                ? Protocol.APPLICATION_PROTOCOL
                : offered.stream()
                        .filter(WIRE_FORMAT_PATTERN.asMatchPredicate())
                        .findFirst()
                        .orElse(null);
    }

    /** Returns the peer of a completed handshake. Throws {@link WireFormatException} if its wire format differs. */
    ServerCertificate getPeer(SSLEngine engine) throws SSLException, CertificateException {
        String wireFormat = engine.getApplicationProtocol();
        if (!WIRE_FORMAT_PATTERN.matcher(wireFormat).matches()) {
            throw new SSLException("peer did not negotiate the ALPN protocol " + Protocol.APPLICATION_PROTOCOL);
        }
        ServerCertificate peer = verifyChain(engine.getSession().getPeerCertificates());
        if (!wireFormat.equals(Protocol.APPLICATION_PROTOCOL)) {
            throw new WireFormatException(peer.name(), wireFormat);
        }
        return peer;
    }

    private ServerCertificate verifyChain(Certificate[] chain) throws CertificateException {
        try {
            return trustRoot.verifyCertificate(chain[0].getEncoded());
        } catch (MalformedDataException e) {
            throw new CertificateException(e.getMessage(), e);
        }
    }

    /** Accepts any server of the federation. The extended interface keeps the JDK from adding checks of its own. */
    private final class RootTrustManager extends X509ExtendedTrustManager {
        @Override
        public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            verifyChain(chain);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
                throws CertificateException {
            verifyChain(chain);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
                throws CertificateException {
            verifyChain(chain);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            verifyChain(chain);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
                throws CertificateException {
            verifyChain(chain);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
                throws CertificateException {
            verifyChain(chain);
        }

        /** Returns no issuers, so that the handshake carries no list of certificate authorities. */
        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return new X509Certificate[0];
        }
    }

    /** Offers one certificate. The JDK's key managers would consult the clock and need a key store. */
    private static final class IdentityKeyManager extends X509ExtendedKeyManager {
        private static final String ALIAS = "server";

        private final X509Certificate certificate;
        private final PrivateKey privateKey;

        IdentityKeyManager(ServerIdentity identity) throws GeneralSecurityException {
            certificate = (X509Certificate) CertificateFactory.getInstance("X.509")
                    .generateCertificate(
                            new ByteArrayInputStream(identity.certificate().encoded()));
            privateKey = KeyFactory.getInstance("Ed25519")
                    .generatePrivate(
                            new PKCS8EncodedKeySpec(identity.signingKey().toPkcs8()));
        }

        @Override
        public String chooseEngineClientAlias(String[] keyTypes, Principal[] issuers, SSLEngine engine) {
            return ALIAS;
        }

        @Override
        public String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
            return ALIAS;
        }

        @Override
        public String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
            return ALIAS;
        }

        @Override
        public String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
            return ALIAS;
        }

        @Override
        public String[] getClientAliases(String keyType, Principal[] issuers) {
            return new String[] {ALIAS};
        }

        @Override
        public String[] getServerAliases(String keyType, Principal[] issuers) {
            return new String[] {ALIAS};
        }

        @Override
        public X509Certificate[] getCertificateChain(String alias) {
            return new X509Certificate[] {certificate};
        }

        @Override
        public PrivateKey getPrivateKey(String alias) {
            return privateKey;
        }
    }
}
