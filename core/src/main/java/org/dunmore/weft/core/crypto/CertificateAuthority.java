package org.dunmore.weft.core.crypto;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1Encoding;
import org.bouncycastle.asn1.ASN1GeneralizedTime;
import org.bouncycastle.asn1.ASN1Integer;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.ASN1UTCTime;
import org.bouncycastle.asn1.DERBitString;
import org.bouncycastle.asn1.DERSequence;
import org.bouncycastle.asn1.DERUTF8String;
import org.bouncycastle.asn1.x500.RDN;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.Extensions;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.asn1.x509.TBSCertificate;
import org.bouncycastle.asn1.x509.Time;
import org.bouncycastle.asn1.x509.V3TBSCertificateGenerator;

/** Signs certificates and revocations with the federation's root key. Equal arguments give equal bytes. */
public final class CertificateAuthority {
    static final AlgorithmIdentifier ED25519 = new AlgorithmIdentifier(new ASN1ObjectIdentifier("1.3.101.112"));
    private static final X500Name ROOT_NAME = createName(BCStyle.O, "Weft");

    private final SigningKey root;
    private final TrustRoot trustRoot;

    public CertificateAuthority(SigningKey root) {
        this.root = root;
        trustRoot = new TrustRoot(root.getPublicKey());
    }

    public TrustRoot getTrustRoot() {
        return trustRoot;
    }

    /** Throws {@link MalformedDataException} if an argument breaks the profile. The first generation is 1. */
    public ServerCertificate issueCertificate(String name, ServerKey key, int generation) {
        return trustRoot.verifyCertificate(
                signCertificate(startCertificate(createName(BCStyle.CN, name), key, generation)));
    }

    /** Returns the self-signed certificate, in DER, that distributes the root public key. */
    public byte[] createRootCertificate() {
        V3TBSCertificateGenerator generator = startCertificate(ROOT_NAME, root.getPublicKey(), 1);
        generator.setExtensions(
                new Extensions(new Extension(Extension.basicConstraints, true, encodeDer(new BasicConstraints(0)))));
        return signCertificate(generator);
    }

    public Revocation revokeKey(ServerKey key) {
        return new Revocation(key, root.sign(Revocation.createMessage(key)));
    }

    private static V3TBSCertificateGenerator startCertificate(X500Name subject, ServerKey key, int serialNumber) {
        V3TBSCertificateGenerator generator = new V3TBSCertificateGenerator();
        generator.setSerialNumber(new ASN1Integer(serialNumber));
        generator.setSignature(ED25519);
        generator.setIssuer(ROOT_NAME);
        generator.setStartDate(new Time(new ASN1UTCTime("700101000000Z")));
        // RFC 5280, section 4.1.2.5: this value means "no expiration date".
        generator.setEndDate(new Time(new ASN1GeneralizedTime("99991231235959Z")));
        generator.setSubject(subject);
        generator.setSubjectPublicKeyInfo(SubjectPublicKeyInfo.getInstance(Ed25519.encodePublicKeyInfo(key)));
        return generator;
    }

    private byte[] signCertificate(V3TBSCertificateGenerator generator) {
        TBSCertificate signedPart = generator.generateTBSCertificate();
        DERBitString signature = new DERBitString(root.sign(encodeDer(signedPart)));
        return encodeDer(new DERSequence(new ASN1Encodable[] {signedPart, ED25519, signature}));
    }

    static X500Name createName(ASN1ObjectIdentifier attribute, String value) {
        return new X500Name(new RDN[] {new RDN(attribute, new DERUTF8String(value))});
    }

    static byte[] encodeDer(ASN1Encodable value) {
        try {
            return value.toASN1Primitive().getEncoded(ASN1Encoding.DER);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
