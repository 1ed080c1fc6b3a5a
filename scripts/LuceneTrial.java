import org.apache.lucene.analysis.cjk.CJKAnalyzer;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.store.FSDirectory;

/** Indexes the lines of the file {@code arguments[0]} in the new directory {@code arguments[1]}, and prints timings. */
void main(String[] arguments) throws IOException {
    Term rareTerm = new Term("body", "xylophonist");
    try (IndexWriter writer =
                    new IndexWriter(FSDirectory.open(Path.of(arguments[1])), new IndexWriterConfig(new CJKAnalyzer()));
            Stream<String> lines = Stream.concat(Stream.of(rareTerm.text()), Files.lines(Path.of(arguments[0])))) {
        long startNanos = System.nanoTime();
        long position = 0;
        for (String line : (Iterable<String>) lines::iterator) {
            writer.addDocument(List.of(
                    new TextField("body", line, Field.Store.NO), new NumericDocValuesField("position", position++)));
        }
        writer.commit();
        startNanos = printMillis("index", startNanos);
        IndexSearcher searcher = new IndexSearcher(DirectoryReader.open(writer));
        for (int run = 0; run < 3; run++) {
            startNanos = printMillis(searcher.search(new TermQuery(rareTerm), 10).totalHits.toString(), startNanos);
        }
        writer.deleteDocuments(rareTerm);
        writer.commit();
        IO.println("Copies of the term after deletion: " + DirectoryReader.open(writer).docFreq(rareTerm));
        startNanos = System.nanoTime();
        writer.forceMerge(1);
        writer.commit();
        printMillis("merge", startNanos);
    }
}

long printMillis(String step, long startNanos) {
    IO.println(step + ": " + (System.nanoTime() - startNanos) / 1e6 + " ms");
    return System.nanoTime();
}
