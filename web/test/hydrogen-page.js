// The entry point of a page that mounts Hydrogen's whole, unmodified interface.
import { createNavigation, createRouter, FeatureSet, Platform, RootView, RootViewModel } from "hydrogen-view-sdk";

const container = document.body;
const platform = new Platform({
  container,
  assetPaths: { serviceWorker: "/sw.js", olm: { wasm: "/olm.wasm", wasmBundle: "/olm.js" } },
  config: { defaultHomeServer: new URLSearchParams(location.search).get("server") },
});
await platform.init();
const navigation = createNavigation();
platform.setNavigation(navigation);
const urlRouter = createRouter({ navigation, history: platform.history });
urlRouter.attach();
const viewModel = new RootViewModel({ platform, navigation, urlRouter, features: new FeatureSet() });
await viewModel.load();
container.append(new RootView(viewModel).mount());
